package query_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/desk/desktest"
	"github.com/lanternwall/lanternwall/internal/desk/query"
)

func TestWhatASearchFinds(t *testing.T) {
	noon := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	for _, c := range []struct{ post, finds, misses string }{
		{"The Minister’s €5m harbour-deal 🚢", `|minister|MINISTER's|deal harbour|"harbour deal"|“harbour deal”|« harbour deal »|harb*|€5m|🚢|port OR harbour|` +
			`deal -casino|-casino|deal -"deal harbour"|port OR -casino|(port deal) OR (the deal)|-(deal casino)|the AND deal|deal port OR harbour|(((((deal)))))|deal　harbour`,
			`harb|"deal harbour"|deal -harbour|deal port|port or harbour|-deal|port deal OR harbour|(port deal) OR casino|-(deal OR casino)|$5m|deal -"harbour deal"`},
		{"Corrupcio\u0301n en Straße", "corrupción|corrupcion|STRASSE", "corrupt"},
		{"Министр взял ещё", "министр|еще", "мини"},
		{"交通部长收受了5万贿赂。", "部长|贿赂 交通|贿|5万|「收受」|部长 -警察", "长部|部贿"},
		{"أَخْفَتْ الوزارةُ التقريرَ والألمان", `اخفت|وزارة|للوزارة|"وزاره تقرير"|ألمان`, "وزير"},
		{"الى", "إلى", "ي"},
		{"장관이 뇌물을 받았다", "장관|뇌물", "장과"},
		{"รัฐมนตรีรับสินบน", "สินบน", "บนสิน"},
		{"मंत्री ने रिश्वत ली", "रिश्वत", "रश्वत|ल"},
		{"דובר צה״ל", `צה"ל`, "צהל"},
		{"tip", "on:2027-01-08|tip after:2027-01-08|Since:2027-01-08 until:2027-01-08|before:2027-01-09 tip",
			"on:2027-01-07|after:2027-01-09 after:2027-01-01|before:2027-01-08|until:2027-01-07 before:2027-02-01|before:2027-02-01 before:2027-01-08 after:2027-01-01"},
	} {
		for searches, want := range map[string]bool{c.finds: true, c.misses: false} {
			for typed := range strings.SplitSeq(searches, "|") {
				if q, err := query.Parse(typed); err != nil || desktest.Matches(q, query.Words(c.post), noon) != want {
					t.Errorf("%s in %q: want %v; error: %v", typed, c.post, want, err)
				}
			}
		}
	}
}

func TestAMistakeGetsASentence(t *testing.T) {
	for searches, want := range map[string]string{
		`"harbour|a "|-“a b`:                     "quotation mark is not closed",
		"OR a|a OR|a OR OR b|(a OR)|AND a|a AND": "need a word on each side",
		"a - b|a NOT b":                          "put a minus right before",
		"(a|((a)":                                "bracket is not closed",
		"a)":                                     "never opened",
		"()":                                     "nothing between",
		"((((((a))))))":                          "5 deep",
		"!!!|(!!! a)|!!! OR a|!!!)":              "no letter or digit",
		"ab*|abc-def*":                           "after one word of 3",
		"after:|on:yesterday|before:2027-02-30|before:0001-01-01": "cannot be read",
		"date:2027-01-01|-on:2027-01-01":                          "does not know",
		"a OR on:2027-01-01|(on:2027-01-01)":                      "limits the whole search",
		"after:2027-01-02 before:2027-01-02":                      "No day fits",
		"a\xff":                                                   "UTF-8",
		strings.Repeat("é", query.MaxLength+1):                    "501 characters",
	} {
		for typed := range strings.SplitSeq(searches, "|") {
			if _, err := query.Parse(typed); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: %v; want %q", typed, err, want)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`(a OR "b c") -d* on:2027-01-01 部长`)
	f.Add(`-("`)
	f.Fuzz(func(t *testing.T, typed string) {
		if _, err := query.Parse(typed); err != nil && !errors.As(err, new(query.Mistake)) {
			t.Error(err)
		}
	})
}

package record_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// TestParsersUnderWebAssembly in internal/ui/browser runs this on a browser's small stack.
func TestHostileInputIsRefusedBeforeJSONIsDecoded(t *testing.T) {
	honest, _ := json.Marshal(recordtest.New(federationtest.New(federationtest.Options{})).Publish("a post"))
	for name, extra := range map[string]string{
		"lists":   strings.Repeat("[", 9990) + strings.Repeat("]", 9990),
		"objects": strings.Repeat(`{"a":`, 9990) + "1" + strings.Repeat("}", 9990),
		"values":  "[" + strings.Repeat("[],", 3<<20) + "[]]",
	} {
		file := `{"a":` + extra + `,"b":` + extra + "," + string(honest[1:])
		err := json.Unmarshal([]byte(file), new(record.Round))
		if err == nil || !strings.Contains(err.Error(), "too deeply") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheRoundWithTheMostValuesIsReadFromJSON(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it takes seconds")
	}
	r := &record.Round{Proof: make(record.Proof, 62)}
	r.Number, r.Outcome, r.Posts = 1<<62-1, record.Published, make([]record.Post, record.MaxPosts)
	for i := range r.Posts {
		r.Posts[i].Withheld = new(record.Notice)
	}
	for client := range uint32(record.MaxConvicted) {
		r.Convicted = append(r.Convicted, client)
	}
	file, _ := r.MarshalJSON()
	if err := new(record.Round).UnmarshalJSON(file); err != nil {
		t.Error(err)
	}
}

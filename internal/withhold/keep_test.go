package withhold

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// The server that comes back may have the last copy, and its operator may rebuild it next.
func TestAServerThatWasAwayIsSoonAskedForATextAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secrets := federationtest.New(federationtest.Options{})
		log, a := recordtest.New(secrets), must.Get(archive.Open(t.TempDir(), secrets.Federation))
		defer a.Close()
		whole := log.Publish("a text")
		without := log.Without(whole, "a court order", 1)
		must.Get(0, a.Append(without))

		back, asked := time.Now().Add(3*time.Hour), 0
		ctx, cancel := context.WithDeadline(t.Context(), back.Add(10*time.Second))
		defer cancel()
		done := make(chan struct{})
		go func() {
			FetchMissing(ctx, a, func(context.Context, uint64) (*record.Round, error) { asked++; return without, nil })
			close(done)
		}()
		FetchMissing(ctx, a, func(context.Context, uint64) (*record.Round, error) {
			if time.Now().Before(back) {
				return nil, errors.New("no answer")
			}
			return whole, nil
		})
		if <-done; len(a.Wanted()) > 0 || asked > 20 {
			t.Errorf("ten seconds after the server came back it wants %v; one that withholds was asked %d times", a.Wanted(), asked)
		}
	})
}

// The other server lacks the first text, so it is seldom asked. But it has the second.
func TestARoundThatLacksMoreIsAskedForAtOnce(t *testing.T) {
	for name, undo := range map[string]bool{"undo": true, "damage": false} {
		test := func(t *testing.T) {
			secrets, dir := federationtest.New(federationtest.Options{}), t.TempDir()
			log, a := recordtest.New(secrets), must.Get(archive.Open(dir, secrets.Federation))
			defer a.Close()
			other := log.Without(log.Publish("one", "two"), "a court order", 1)
			must.Get(0, a.Append(other))
			n := other.Number
			for range 16 { // so that it is read from the disk
				must.Get(0, a.Append(log.Publish("later")))
			}
			if undo {
				must.Get(0, a.Withhold(archive.Withheld{{Round: n, Post: 2}: "a complaint"}))
			}
			ctx, cancel := context.WithCancel(t.Context())
			done := make(chan struct{})
			go func() {
				FetchMissing(ctx, a, func(context.Context, uint64) (*record.Round, error) { return other, nil })
				close(done)
			}()
			time.Sleep(3*time.Hour + pollInterval/2)
			if undo {
				must.Get(0, a.Withhold(nil))
			} else {
				must.Get(0, os.WriteFile(filepath.Join(dir, "apart", fmt.Sprint(n)), []byte("damaged"), 0o600))
				if _, err := a.Bytes(n); err == nil {
					t.Error("the round is not damaged")
				}
			}
			time.Sleep(10 * time.Second)
			cancel()
			<-done
			if b, err := a.Bytes(n); err != nil || must.Get(record.ParseRound(b)).Posts[1].Withheld != nil {
				t.Errorf("ten seconds after the %s, the second text is not back (%v)", name, err)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
	}
}

func TestOnlyALiftingBringsATextBack(t *testing.T) {
	secrets, dir := federationtest.New(federationtest.Options{}), t.TempDir()
	a, path, place := must.Get(archive.Open(dir, secrets.Federation)), filepath.Join(dir, File), archive.Place{Post: 1}
	must.Get(0, errors.Join(a.Withhold(archive.Withheld{place: "why"}), a.Append(recordtest.New(secrets).Publish("a text")), a.Close()))
	a = must.Get(archive.Open(dir, secrets.Federation))
	defer a.Close()

	k := NewKeeper(path)
	must.Get(0, k.Apply(a))
	for _, state := range []string{"missing", "emptied"} {
		if must.Get(k.refresh()); a.Wanted() != nil {
			t.Fatalf("with the list %s, the text is wanted back", state)
		}
		if must.Get(0, k.saveLearnt()); must.Get(Load(path))[place].Reason != "why" {
			t.Fatalf("the list stays %s, so nothing can be undone", state)
		}
		must.Get(0, Save(path, List{}))
	}
	must.Get(0, Save(path, List{place: {Serial: 2}}))
	if must.Get(k.refresh()); a.Wanted() == nil {
		t.Error("a lifting does nothing")
	}
}

func TestAHeadingInTwoSpellingsIsRefused(t *testing.T) {
	const entry = "\nround = 1\npost = 1\nreason = 'why'\n"
	for text, sound := range map[string]bool{
		"[[Withheld]]" + entry:                          true,
		"[[withheld]]" + entry + "[[Withheld]]" + entry: false,
		"[[withheld]]" + entry + "Post = 2\n":           false,
	} {
		if _, err := parse([]byte(text)); sound != (err == nil) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

// A post is withheld, let back and withheld again. The list is then restored from between the last two.
func TestARestoredLiftingLiftsNoLaterWithholding(t *testing.T) {
	secrets, place := federationtest.New(federationtest.Options{}), archive.Place{Post: 1}
	for _, before := range []string{"nothing", "damaged serials", "a lost list"} {
		a, path := must.Get(archive.Open(t.TempDir(), secrets.Federation)), filepath.Join(t.TempDir(), File)
		defer a.Close()
		must.Get(0, a.Append(recordtest.New(secrets).Publish("a text")))
		startWith := func(e Entry) {
			k := NewKeeper(path)
			must.Get(0, errors.Join(Save(path, List{place: e}), k.Apply(a), k.saveLearnt()))
		}
		if startWith(Entry{"a second order", 3}); before == "damaged serials" {
			must.Get(0, os.WriteFile(filepath.Join(a.Dir(), "notices.toml"), []byte("?"), 0o600))
		}
		if before == "a lost list" {
			must.Get(0, errors.Join(os.Remove(path), NewKeeper(path).Apply(a)))
		}
		if startWith(Entry{Serial: 2}); a.Wanted() != nil {
			t.Fatalf("the text is wanted back, after %s", before)
		}
		mended := must.Get(Load(path))[place]
		if startWith(Entry{Serial: mended.Serial + 1}); mended.Reason == "" || a.Wanted() == nil {
			t.Errorf("the list had %v, and a new lifting does nothing", mended)
		}
	}
}

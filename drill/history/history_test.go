package history

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// Other people's programs read histories, so the fields are a contract.
func TestEveryFieldOfAKindIsWritten(t *testing.T) {
	for kind, fields := range map[string]string{
		Start: "", End: "", Post: "client post text", Saved: "client post round servers", Published: "client post round",
		Retry: "client post round why", Attack: "client round kind texts", Fault: "servers kind state",
		Round: "server round status why closed participants unrecovered posts excluded signers digest",
	} {
		line, err := json.Marshal(Event{Event: kind})
		var object map[string]any
		if err != nil || json.Unmarshal(line, &object) != nil {
			t.Fatalf("%s: %v", line, err)
		}
		for field := range strings.FieldsSeq("event t " + fields) {
			if object[field] == nil {
				t.Errorf("%s has no %s", line, field)
			}
		}
	}
}

func TestGatherJoinsPartsInOrderOfTime(t *testing.T) {
	dir := t.TempDir()
	want := []Event{
		{Event: Post, T: 1, Client: 3, Post: 1, Text: "<\"é\n"},
		{Event: Saved, T: 2, Client: 3, Post: 1, Round: 4, Servers: []int{1, 2, 3, 4, 5}},
		{Event: End, T: 3, Round: 4},
	}
	for i, folder := range []string{"b", "a/deep", "b"} { // the last adds to the first
		r, err := NewRecorder(filepath.Join(dir, folder), "part")
		if err != nil {
			t.Fatal(err)
		}
		r.Event(want[i])
		r.Measure(Measurement{Exit: &Exit{Server: 1}})
		if err := r.Close(); err != nil {
			t.Fatal(err)
		}
	}
	events, measurements, err := Gather(dir)
	if err != nil || !reflect.DeepEqual(events, want) || len(measurements) != 3 {
		t.Fatalf("got %+v, %d measures, %v", events, len(measurements), err)
	}
	whole := filepath.Join(dir, "history.jsonl")
	if err := Write(whole, want); err != nil {
		t.Fatal(err)
	}
	for _, named := range []string{whole, dir} { // a history is read only if it is named
		if events, _, err := Gather(named); err != nil || !reflect.DeepEqual(events, want) {
			t.Errorf("%s: got %+v, %v", named, events, err)
		}
	}
	if err := os.WriteFile(filepath.Join(dir, "cut"+EventsSuffix), []byte(`{"event":"en`), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Gather(dir); err == nil {
		t.Error("a damaged line was passed over")
	}
}

// A line that can be read is written again with the same meaning.
func FuzzEvent(f *testing.F) {
	for _, kind := range []string{Start, Post, Saved, Published, Retry, Round, Attack, Fault, End} {
		line, _ := json.Marshal(Event{Event: kind, T: 1, Post: 1, Servers: []int{1}, State: "on"})
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		var first, second Event
		if json.Unmarshal(line, &first) != nil {
			return
		}
		NewIndex([]Event{first})
		once, _ := json.Marshal(first)
		err := json.Unmarshal(once, &second)
		if twice, _ := json.Marshal(second); err != nil || string(once) != string(twice) {
			t.Errorf("%s became %s (%v)", once, twice, err)
		}
	})
}

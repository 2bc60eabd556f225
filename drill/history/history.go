// Package history holds what the parts of a drill write down: the events that
// clients and readers saw, and measurements. Each is a file of JSON objects,
// one a line, as described in docs/drill.md.
package history

import (
	"encoding/json"
	"time"
)

// The kinds of event.
const (
	Start     = "start"
	Post      = "post"
	Saved     = "saved"
	Published = "published"
	Retry     = "retry"
	Round     = "round"
	Attack    = "attack"
	Visit     = "visit"
	Fault     = "fault"
	CPU       = "cpu"
	End       = "end"
)

// Aborted is the status of a round that was not Published.
const Aborted = "aborted"

// Reasons for which a round aborts.
const (
	TooFew   = "too_few"
	Overfull = "overfull"
	GaveUp   = "gave_up"
	Stalled  = "stalled"
	Opening  = "opening"
)

// An Event is one line of a history. Which fields it has depends on its kind.
type Event struct {
	Event string  `json:"event"`
	T     float64 `json:"t"` // when it was recorded, in Unix seconds

	Client  uint32 `json:"client"` // the client's number in the ledger
	Post    int    `json:"post"`
	Text    string `json:"text"`
	Round   uint64 `json:"round"`
	Servers []int  `json:"servers"`
	Why     string `json:"why"`
	Tables  string `json:"tables"`

	Server       int      `json:"server"`
	Status       string   `json:"status"`
	Closed       float64  `json:"closed"`
	Participants int      `json:"participants"`
	Unrecovered  int      `json:"unrecovered"`
	Posts        []string `json:"posts"`
	Excluded     []uint32 `json:"excluded"`
	Signers      []int    `json:"signers"`
	Digest       string   `json:"digest"`
	Count        int      `json:"count"`    // how many submissions held a post
	Deadline     float64  `json:"deadline"` // this and the next two are the round's own terms
	Capacity     int      `json:"capacity"`
	Chance       float64  `json:"chance"`
	NewKeys      bool     `json:"new_keys"` // its terms name other sealing keys than the round before

	Kind     string   `json:"kind"`
	Texts    []string `json:"texts"`
	Admitted bool     `json:"admitted"` // the attacker or visitor got five receipts
	Until    float64  `json:"until"`    // when the visitor was stopped
	State    string   `json:"state"`

	// The limits of a CPU event, or zero for none. In JSON they are "servers" and "clients".
	ServerCPU float64 `json:"-"`
	ClientCPU float64 `json:"clients"`
}

// UnmarshalJSON reads "servers" as a number in a CPU event, and as a list in any other.
func (e *Event) UnmarshalJSON(text []byte) error {
	type plain Event
	object := struct {
		*plain
		Servers json.RawMessage `json:"servers"`
	}{plain: (*plain)(e)}
	if err := json.Unmarshal(text, &object); err != nil || object.Servers == nil {
		return err
	}
	if e.Event == CPU {
		return json.Unmarshal(object.Servers, &e.ServerCPU)
	}
	return json.Unmarshal(object.Servers, &e.Servers)
}

// MarshalJSON writes every field of the event's kind, zero or not, and no other.
func (e Event) MarshalJSON() ([]byte, error) {
	fields := []any{"event", e.Event, "t", e.T}
	switch e.Event {
	case Start:
		fields = append(fields, "round", e.Round, "tables", e.Tables)
	case End:
		fields = append(fields, "round", e.Round)
	case Post:
		fields = append(fields, "client", e.Client, "post", e.Post, "text", e.Text)
	case Saved:
		fields = append(fields, "client", e.Client, "post", e.Post, "round", e.Round, "servers", list(e.Servers))
	case Published:
		fields = append(fields, "client", e.Client, "post", e.Post, "round", e.Round)
	case Retry:
		fields = append(fields, "client", e.Client, "post", e.Post, "round", e.Round, "why", e.Why)
	case Round:
		fields = append(fields, "server", e.Server, "round", e.Round, "status", e.Status, "why", e.Why,
			"closed", e.Closed, "deadline", e.Deadline, "capacity", e.Capacity, "chance", e.Chance, "new_keys", e.NewKeys,
			"participants", e.Participants, "count", e.Count, "unrecovered", e.Unrecovered,
			"excluded", list(e.Excluded), "signers", list(e.Signers), "digest", e.Digest, "posts", list(e.Posts))
	case Attack:
		fields = append(fields, "client", e.Client, "round", e.Round, "kind", e.Kind, "admitted", e.Admitted,
			"texts", list(e.Texts))
	case Visit:
		fields = append(fields, "client", e.Client, "until", e.Until, "round", e.Round, "admitted", e.Admitted)
	case Fault:
		fields = append(fields, "servers", list(e.Servers), "kind", e.Kind, "state", e.State)
	case CPU:
		fields = append(fields, "servers", limit(e.ServerCPU), "clients", limit(e.ClientCPU))
	}
	var object []byte
	for i, field := range fields {
		value, err := json.Marshal(field)
		if err != nil {
			return nil, err
		}
		object = append(append(object, ",:"[i%2]), value...)
	}
	object[0] = '{'
	return append(object, '}'), nil
}

// limit makes no limit appear as null and not as 0.
func limit(multiple float64) any {
	if multiple == 0 {
		return nil
	}
	return multiple
}

// list makes an empty list appear as [] and not as null.
func list[T any](s []T) []T { return append([]T{}, s...) }

// Seconds returns a time as Unix seconds.
func Seconds(t time.Time) float64 { return float64(t.UnixMicro()) / 1e6 }

// Now returns the present time as Unix seconds.
func Now() float64 { return Seconds(time.Now()) }

// A Measurement is one line of a part's measurements. One of its pointers is set.
type Measurement struct {
	T    float64 `json:"t"`
	Part string  `json:"part"`

	Machine *Machine      `json:"machine,omitempty"`
	Server  *ServerSample `json:"server,omitempty"`
	Exit    *Exit         `json:"exit,omitempty"`
	Swarm   *SwarmSample  `json:"swarm,omitempty"`
	Uploads *Uploads      `json:"uploads,omitempty"`
	Answer  *Answer       `json:"answer,omitempty"`
	Resumed *Resumed      `json:"resumed,omitempty"`
	Resent  *Resent       `json:"resent,omitempty"`
}

// Resumed records that a waiting server took its operator's word.
type Resumed struct {
	Server int     `json:"server"`
	Cause  string  `json:"cause"` // of the wait, as its status had it
	Asked  float64 `json:"asked"` // when that status was read, in Unix seconds
}

// Resent records an owner's word for a post that was kept, since its client had missed many rounds.
type Resent struct {
	Post int `json:"post"`
}

// An Answer is what a server said when it was asked for the newest round.
type Answer struct {
	Server int     `json:"server"`
	Asked  float64 `json:"asked"` // when, in Unix seconds
	Round  uint64  `json:"round"`
}

// Machine describes where a part runs.
type Machine struct {
	Cores    int     `json:"cores"`
	SHA256GB float64 `json:"sha256_gb_s"` // on one core
}

// ServerSample is a sample of a server, or of one of its fronts. Its costs are those since the last sample.
type ServerSample struct {
	Number    int     `json:"number"`
	Front     int     `json:"front,omitempty"` // from 1; 0 is the server's own process
	Seconds   float64 `json:"seconds"`         // since the last sample
	CPU       float64 `json:"cpu_s"`
	AuditCPU  float64 `json:"audit_cpu_s"`
	In        float64 `json:"in_bytes"`
	Out       float64 `json:"out_bytes"`
	Written   float64 `json:"disk_write_bytes"`
	RSS       float64 `json:"rss_bytes"`
	PeakRSS   float64 `json:"peak_rss_bytes"`
	Files     int     `json:"open_files"`
	DiskBytes float64 `json:"disk_bytes"`
	Repaired  float64 `json:"repaired"` // submissions that it had to fetch from its peers

	Accusations []Accusation `json:"named,omitempty"` // in its metrics, since the last sample

	// Versions has the builds of all seven servers, as this server's status shows them. It is set
	// only in a run with two builds.
	Versions []string `json:"versions,omitempty"`
}

// An Accusation is one server's report that another server lied.
type Accusation struct {
	Server int    `json:"server"`
	About  string `json:"about"`
}

// Exit records that a server, or one of its fronts, ended without having been told to.
type Exit struct {
	Server int    `json:"server"`
	Front  int    `json:"front,omitempty"`
	How    string `json:"how"`
}

// SwarmSample is a sample of a swarm process. Its costs are those since the last sample.
type SwarmSample struct {
	Seconds float64 `json:"seconds"`
	Late    float64 `json:"late_s"`  // how late this sample was, for want of a core
	Running int     `json:"running"` // honest clients
	CPU     float64 `json:"cpu_s"`
	RSS     float64 `json:"rss_bytes"`
	Up      float64 `json:"up_bytes"`
	Down    float64 `json:"down_bytes"`
}

// Uploads sums up what a swarm's honest clients had to do with one round. Each client that got no receipts
// is in one of Dropped, Away and Missed.
type Uploads struct {
	Round    uint64 `json:"round"`
	Complete int    `json:"whole"`   // uploads sent to the last byte, repeats included
	Bytes    int64  `json:"bytes"`   // of the complete uploads, above TCP
	Dropped  int    `json:"dropped"` // clients whose upload the drill cut
	Away     int    `json:"away"`    // clients that did not run all through the round's window
	Missed   []int  `json:"missed"`  // indexes of clients that should have got a receipt, and got none
	Unsent   []int  `json:"unsent"`  // those of Missed that had sent no upload by the deadline
	Silent   int    `json:"silent"`  // clients that sent no complete upload, for whatever reason
	// Waits counts the clients by the milliseconds, in whole tens, from their first upload's last byte to five receipts.
	Waits map[int]int `json:"waits_ms"`
	// InVain has the complete uploads of each client in Missed, by its index.
	InVain map[int][]Sending `json:"in_vain,omitempty"`
}

// A Sending is a complete upload to one server.
type Sending struct {
	Server int     `json:"server"`
	T      float64 `json:"t"` // when its last byte had left the client
}

// SumUploads adds up what the swarms measured of a round, and reports whether they measured any round at all.
func SumUploads(measurements []Measurement, round uint64) (sum Uploads, measured bool) {
	sum = Uploads{Round: round, Waits: map[int]int{}}
	for _, m := range measurements {
		measured = measured || m.Uploads != nil
		if u := m.Uploads; u != nil && u.Round == round {
			sum.Complete += u.Complete
			sum.Bytes += u.Bytes
			sum.Dropped += u.Dropped
			sum.Away += u.Away
			sum.Silent += u.Silent
			sum.Missed, sum.Unsent = append(sum.Missed, u.Missed...), append(sum.Unsent, u.Unsent...)
			for ms, clients := range u.Waits {
				sum.Waits[ms] += clients
			}
		}
	}
	return sum, measured
}

package coder

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"testing"
	"time"
)

type sample struct {
	Kind    uint8
	Size    int
	On      bool
	When    time.Time
	Name    string
	Numbers []uint32
	Rest    []byte
}

func (s *sample) serialize(c *Coder) {
	Enum(c, &s.Kind, 2)
	Number(c, &s.Size, 2)
	c.Bool(&s.On)
	c.Time(&s.When)
	c.String(&s.Name, 2)
	List(c, &s.Numbers, Any, 4, c.Uint32)
	c.Bytes(&s.Rest, Any)
}

var good = sample{2, 258, true, time.UnixMilli(3).UTC(), "ab", []uint32{4}, nil}

func TestLayout(t *testing.T) {
	const want = "02" + "0102" + "01" + "0000000000000003" + "000000026162" + "0000000100000004" + "00000000"
	b := Append(nil, good.serialize)
	if hex.EncodeToString(b) != want {
		t.Errorf("wrote %x, want %s", b, want)
	}
	if got := new(sample); !Parse(b, got.serialize) || !reflect.DeepEqual(*got, good) {
		t.Errorf("read %+v", got)
	}
	for n := range b {
		if Parse(b[:n], new(sample).serialize) {
			t.Errorf("accepted the first %d bytes", n)
		}
	}
	if Parse(append(b, 0), new(sample).serialize) {
		t.Error("accepted a byte too many")
	}
}

func TestOnlyTheReaderRefuses(t *testing.T) {
	for _, bad := range []sample{{Kind: 3}, {Name: "abc"}} {
		var b bytes.Buffer
		if err := Write(&b, bad.serialize); err != nil || Parse(b.Bytes(), new(sample).serialize) {
			t.Errorf("%+v was not written (%v), or was accepted", bad, err)
		}
	}
}

func TestNoListIsMadeThatTheInputCannotFill(t *testing.T) {
	var numbers []uint32
	err := Read(bytes.NewReader([]byte{0, 0, 0, 3}), 4+3*4-1, func(c *Coder) { List(c, &numbers, Any, 4, c.Uint32) })
	if !errors.Is(err, ErrTooLarge) || numbers != nil {
		t.Errorf("made %d numbers, and said %v", len(numbers), err)
	}
}

func FuzzEachValueHasOneEncoding(f *testing.F) {
	f.Add(Append(nil, good.serialize))
	f.Add(Append(nil, (&sample{Rest: make([]byte, 5000)}).serialize)) // long enough for a write of its own
	f.Fuzz(func(t *testing.T, data []byte) {
		var s sample
		var again bytes.Buffer
		if Parse(data, s.serialize) && (Write(&again, s.serialize) != nil || !bytes.Equal(again.Bytes(), data)) {
			t.Errorf("%+v has two encodings", s)
		}
	})
}

func TestAVarintHasOneForm(t *testing.T) {
	nine := "\xff\xff\xff\xff\xff\xff\xff\xff\xff"
	for input, valid := range map[string]bool{
		"\x00": true, "\x80\x01": true, nine + "\x01": true,
		"": false, "\x80": false, "\x81\x00": false, nine + "\x02": false, nine + "\x81": false, nine + "\x81\x00": false,
	} {
		var n uint64
		serialize := func(c *Coder) { c.Uvarint(&n) }
		if Parse([]byte(input), serialize) != valid || valid && string(Append(nil, serialize)) != input {
			t.Errorf("%x is read as %d", input, n)
		}
	}
}

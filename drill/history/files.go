package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// The suffixes of the two files that each part writes.
const (
	EventsSuffix       = ".events.jsonl"
	MeasurementsSuffix = ".measures.jsonl"
)

// A Recorder appends to the files of one part of a drill. It may be used from
// any goroutine. The first error is kept, and returned by Close.
type Recorder struct {
	part                 string
	events, measurements *os.File

	mu  sync.Mutex
	err error
}

// NewRecorder opens a part's files in a folder. A part that is started again
// adds to what it wrote before.
func NewRecorder(dir, part string) (*Recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	const flags = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	events, err := os.OpenFile(filepath.Join(dir, part+EventsSuffix), flags, 0o644)
	if err != nil {
		return nil, err
	}
	measurements, err := os.OpenFile(filepath.Join(dir, part+MeasurementsSuffix), flags, 0o644)
	if err != nil {
		events.Close()
		return nil, err
	}
	return &Recorder{part: part, events: events, measurements: measurements}, nil
}

// Event records an event, at the present time unless it has its own.
func (r *Recorder) Event(e Event) {
	e.T = cmp.Or(e.T, Now())
	r.write(r.events, e)
}

// Measure records a measurement at the present time.
func (r *Recorder) Measure(m Measurement) {
	m.T, m.Part = Now(), r.part
	r.write(r.measurements, m)
}

func (r *Recorder) write(f *os.File, v any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.err = cmp.Or(r.err, json.NewEncoder(f).Encode(v))
}

// Close closes the files, and reports whether all was written.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.events.Close(), r.measurements.Close())
}

// Gather reads the files of all parts in and below the given folders, and
// returns their lines in order of time. A history file may stand in for a folder.
func Gather(dirs ...string) (events []Event, measurements []Measurement, err error) {
	visit := func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case strings.HasSuffix(path, MeasurementsSuffix):
			measurements, err = appendLines(measurements, path)
		case strings.HasSuffix(path, EventsSuffix), entry.Type().IsRegular() && slices.Contains(dirs, path):
			events, err = appendLines(events, path)
		}
		return err
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, visit); err != nil {
			return nil, nil, err
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.T, b.T) })
	slices.SortStableFunc(measurements, func(a, b Measurement) int { return cmp.Compare(a.T, b.T) })
	return events, measurements, nil
}

// Read reads a history file.
func Read(path string) ([]Event, error) { return appendLines([]Event(nil), path) }

func appendLines[T any](all []T, path string) ([]T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	number := 0
	for line := range bytes.Lines(data) {
		number++
		var v T
		if err := json.Unmarshal(line, &v); err != nil {
			return nil, fmt.Errorf("line %d of %s is damaged: %w", number, path, err)
		}
		all = append(all, v)
	}
	return all, nil
}

// Write writes a history file.
func Write(path string, events []Event) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(f)
	encoder := json.NewEncoder(buffer)
	for _, e := range events {
		err = cmp.Or(err, encoder.Encode(e))
	}
	return cmp.Or(err, buffer.Flush(), f.Close())
}

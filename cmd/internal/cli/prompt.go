package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/term"
)

// What a command leaves unread goes to the shell, which runs it and saves it in its history. And not every
// terminal says where a paste ends. So a prompt reads until the keyboard is quiet, and a command that
// cannot use an answer asks again: the rest of a slow paste may still be on its way.

const (
	quiet    = 250 * time.Millisecond
	maxInput = 64 << 10
)

var (
	errInterrupted  = errors.New("interrupted; nothing was changed")
	errTooMuchInput = errors.New("that is far too much text: check what you are giving this command")
)

// prompted says that the terminal has been asked something.
var prompted bool

func atTerminal() bool { return term.IsTerminal(int(os.Stdin.Fd())) }

func outputIsTerminal() bool { return term.IsTerminal(int(os.Stdout.Fd())) }

// screen is where a prompt writes. It is never a file, which would keep what was typed.
func screen() io.Writer {
	for _, f := range []*os.File{os.Stderr, os.Stdout} {
		if term.IsTerminal(int(f.Fd())) {
			return f
		}
	}
	return os.Stdin
}

// ask returns a line from the terminal, and all that came with it. Lines keep their ends.
func ask(ctx context.Context, prompt string) (string, error) { return askWith(ctx, prompt, screen()) }

// askWith is [ask] that shows the answer on echo.
func askWith(ctx context.Context, prompt string, echo io.Writer) (string, error) {
	restore, err := takeKeyboard()
	if err != nil {
		return "", err
	}
	defer restore()
	prompted = true
	fmt.Fprint(screen(), prompt)
	e := editor{echo: echo}
	err = readUntilQuiet(ctx, &e, e.complete)
	if echo == io.Discard || !bytes.HasSuffix(e.text, []byte("\n")) {
		fmt.Fprint(screen(), "\r\n")
	}
	switch {
	case err != nil || e.stopped:
		return "", errInterrupted
	case len(e.text) > maxInput:
		return "", errTooMuchInput
	}
	return string(e.text), nil
}

// discardUnread drops what was typed or pasted since the last prompt. A command calls it as it ends.
func discardUnread() {
	if !prompted || !inForeground() {
		return
	}
	if restore, err := takeKeyboard(); err == nil {
		defer restore()
		readUntilQuiet(context.Background(), io.Discard, func() bool { return true })
	}
}

// takeKeyboard has the terminal pass on each key at once, and mark where a paste begins and ends.
func takeKeyboard() (restore func(), err error) {
	saved, err := term.MakeRaw(int(os.Stdin.Fd()))
	if err != nil {
		return nil, fmt.Errorf("cannot read from this terminal (%w): give the input in a file", err)
	}
	marks := screen()
	if kind := os.Getenv("TERM"); kind == "" || kind == "dumb" {
		marks = io.Discard
	}
	fmt.Fprint(marks, "\x1b[?2004h")
	return func() {
		fmt.Fprint(marks, "\x1b[?2004l")
		term.Restore(int(os.Stdin.Fd()), saved)
	}, nil
}

// readUntilQuiet copies keys to w, until it has enough and no more come.
func readUntilQuiet(ctx context.Context, w io.Writer, enough func() bool) error {
	for last := time.Now(); ctx.Err() == nil; {
		keys, err := readKeys(quiet / 5)
		switch {
		case err != nil:
			return err
		case len(keys) > 0:
			w.Write(keys)
			last = time.Now()
		case enough() && time.Since(last) >= quiet:
			return nil
		}
	}
	return ctx.Err()
}

// An editor makes a text of the keys that are written to it. It edits as a terminal's driver does.
// The one in x/term would drop a paste's tabs, and its last line if that has no end.
type editor struct {
	echo     io.Writer
	text     []byte
	sequence []byte // the start of an escape sequence
	afterCR  bool
	pasting  bool
	stopped  bool
}

func (e *editor) complete() bool {
	return e.stopped || !e.pasting && bytes.IndexByte(e.text, '\n') >= 0
}

func (e *editor) Write(keys []byte) (int, error) {
	for _, key := range keys {
		e.press(key)
		e.afterCR = key == '\r'
	}
	return len(keys), nil
}

func (e *editor) press(key byte) {
	const ctrlC, ctrlD, ctrlU, ctrlW, escape, backspace = 3, 4, 21, 23, 27, 127
	switch {
	case key == ctrlC, key == ctrlD && len(e.text) == 0:
		e.stopped = true
	case e.stopped, key == '\n' && e.afterCR:
	case key == escape:
		e.sequence = []byte{key}
	case e.inSequence(key):
	case len(e.text) > maxInput && bytes.HasSuffix(e.text, []byte("\n")):
	case key == '\r', key == '\n':
		e.text = append(e.text, '\n')
		io.WriteString(e.echo, "\r\n")
	case len(e.text) > maxInput:
	case key >= ' ' && key != backspace, key == '\t':
		e.text = append(e.text, key)
		e.echo.Write([]byte{key})
	case e.pasting:
	case key == backspace, key == '\b':
		_, size := utf8.DecodeLastRune(e.text)
		e.eraseTo(len(e.text) - size)
	case key == ctrlW:
		e.eraseTo(bytes.LastIndexByte(bytes.TrimRight(e.text, " "), ' ') + 1)
	case key == ctrlU:
		e.eraseTo(0)
	}
}

// inSequence takes a key that is part of an escape sequence. Arrows and the like do nothing.
func (e *editor) inSequence(key byte) bool {
	if e.sequence == nil || key < ' ' || len(e.sequence) == 1 && !strings.ContainsRune("[O", rune(key)) {
		e.sequence = nil
		return false
	}
	if e.sequence = append(e.sequence, key); len(e.sequence) > 2 && key >= '@' {
		sequence := string(e.sequence)
		e.pasting, e.sequence = sequence == "\x1b[200~" || e.pasting && sequence != "\x1b[201~", nil
	}
	return true
}

// eraseTo shortens the text, but only its last line.
func (e *editor) eraseTo(length int) {
	length = max(length, bytes.LastIndexByte(e.text, '\n')+1)
	io.WriteString(e.echo, strings.Repeat("\b \b", utf8.RuneCount(e.text[length:])))
	e.text = e.text[:length]
}

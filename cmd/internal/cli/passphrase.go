package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/textfile"
)

// unlock calls open, and again with a passphrase if the folder needs one.
func (f *clientFlags) unlock(ctx context.Context, open func(passphrase string) error) error {
	if f.passphraseFile != "" {
		passphrase, verbatim, err := readPassphrase(f.passphraseFile)
		if err != nil {
			return err
		}
		if err := open(passphrase); !errors.Is(err, client.ErrPassphrase) || verbatim == passphrase {
			return err
		}
		return open(verbatim) // an earlier release locked folders with a file's byte-order mark and spaces
	}
	err := open("")
	for errors.Is(err, client.ErrLocked) || errors.Is(err, client.ErrPassphrase) {
		var passphrase string
		if passphrase, err = askPassphrase(ctx, "Passphrase: "); err != nil {
			return err
		}
		if err = open(passphrase); errors.Is(err, client.ErrPassphrase) {
			fmt.Fprintln(screen(), "That is not the folder's passphrase. Try again, or press Ctrl-C.")
		}
	}
	return err
}

// newPassphrase reads from a file or, without one, from the terminal.
func newPassphrase(ctx context.Context, file string) (string, error) {
	if file != "" {
		passphrase, _, err := readPassphrase(file)
		if err != nil {
			return "", err
		}
		if strings.ContainsFunc(passphrase, func(r rune) bool { return r == utf8.RuneError || unicode.IsControl(r) && r != '\t' }) {
			return "", errors.New("that passphrase could never be typed: put its words on one line, and save the file as UTF-8")
		}
		return passphrase, client.CheckPassphrase(passphrase)
	}
	for {
		passphrase, err := askPassphrase(ctx, "New passphrase (15 characters or more): ")
		if err != nil {
			return "", err
		}
		if client.CheckPassphrase(passphrase) != nil {
			fmt.Fprintln(screen(), "That is too short. Try five random words.")
		} else if again, err := askPassphrase(ctx, "The same again: "); err != nil || again == passphrase {
			return again, err
		} else {
			fmt.Fprintln(screen(), "The two differ. Try again, or press Ctrl-C.")
		}
	}
}

func askPassphrase(ctx context.Context, prompt string) (string, error) {
	if !atTerminal() {
		return "", errors.New("a passphrase is needed: run this in a terminal, or give a file that holds it (see --help)")
	}
	for {
		typed, err := askWith(ctx, prompt, io.Discard)
		if typed = strings.Trim(typed, "\n"); err != nil || typed != "" && !strings.Contains(typed, "\n") {
			return typed, err
		}
		fmt.Fprintln(screen(), "A passphrase is one line of text. Try again, or press Ctrl-C.")
	}
}

func readPassphrase(file string) (passphrase, verbatim string, err error) {
	saved, err := os.ReadFile(file)
	if err != nil {
		return "", "", fmt.Errorf("cannot read the passphrase: %w", err)
	}
	if passphrase = strings.TrimSpace(string(textfile.Decode(saved))); passphrase == "" {
		return "", "", errors.New("the passphrase is empty: give one")
	}
	return passphrase, strings.TrimRight(string(saved), "\r\n"), nil
}

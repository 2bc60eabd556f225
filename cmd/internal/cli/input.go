package cli

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/sys/textfile"
)

// argumentOrInput returns the argument if there is one, other than "-". If not, it returns what atPrompt gets from a
// terminal, or all of any other input. Both keep the text out of the shell's history and the list of processes.
func argumentOrInput(cmd *cobra.Command, args []string, atPrompt func(context.Context) (string, error)) (string, error) {
	if len(args) > 0 && args[0] != "-" {
		return args[0], nil
	} else if atTerminal() {
		return atPrompt(cmd.Context())
	}
	text, err := unlessInterrupted(cmd.Context(), func() ([]byte, error) {
		return io.ReadAll(io.LimitReader(textfile.Reader(cmd.InOrStdin()), maxInput+1))
	})
	if len(text) > maxInput {
		return "", errTooMuchInput
	} else if bytes.Contains(text, []byte("\ufffd")) { // what a decoder puts for anything that it cannot read
		return "", errors.New("some characters of the input are damaged, so nothing was done: type them again, and save the text as UTF-8")
	}
	return string(text), err
}

// unlessInterrupted reads, but gives up when ctx ends.
func unlessInterrupted(ctx context.Context, read func() ([]byte, error)) ([]byte, error) {
	var answer []byte
	done := make(chan error, 1)
	go func() {
		var err error
		answer, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return answer, err
	case <-ctx.Done():
		return nil, errInterrupted
	}
}

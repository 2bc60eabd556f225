package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/record"
)

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify --federation FILE ROUND...",
		Short: "Check saved rounds, offline",
		Long: `Verify checks that five of the seven servers co-signed each round in the files,
and prints what they signed. It makes no connection. A file holds rounds as JSON,
from "read --json" or a server's page, or one round in binary. "-" is standard input.`,
		Example: "  lanternwall verify --federation federation.toml round-4200.json",
		Args:    cobra.MinimumNArgs(1),
	}
	path := cmd.Flags().String("federation", "federation.toml", "the federation's `FILE`")
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		fed, err := federation.Load(*path)
		if err != nil {
			return err
		}
		var previous *record.Round
		verify := func(r *record.Round) error {
			if _, err := r.Verify(fed); err != nil {
				return err
			}
			if previous != nil && r.Number == previous.Number+1 && !r.Follows(fed, previous) {
				return fmt.Errorf("rounds %d and %d are both co-signed, yet contradict each other",
					previous.Number, r.Number)
			}
			previous = r
			return printRound(cmd.OutOrStdout(), r, false)
		}
		for _, file := range files {
			err := eachSavedRound(file, verify)
			if _, unreadable := errors.AsType[*os.PathError](err); unreadable {
				return err
			} else if err != nil {
				return fmt.Errorf("%s does NOT verify (%s): do not rely on it; "+
					"check the federation file, or save the round again", file, sanitize.Text(err.Error()))
			}
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "\nVerified for %q, whose fingerprint is\n%s\n",
			fed.Name, fed.Fingerprint())
		return err
	}
	return cmd
}

func eachSavedRound(path string, use func(*record.Round) error) (err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return err
		}
		defer file.Close()
	}
	in := bufio.NewReader(file)
	first, err := in.Peek(1)
	if err == io.EOF {
		return errors.New("it is empty")
	} else if err != nil {
		return err
	}
	if first[0] < '\t' { // a binary round begins with its format's version; JSON never begins below a tab
		b, err := io.ReadAll(io.LimitReader(in, record.MaxRound+1))
		if err != nil {
			return err
		}
		round, err := record.ParseRound(b)
		if err != nil {
			return err
		}
		return use(round)
	}
	decoder := json.NewDecoder(in)
	for found := false; ; found = true {
		var round record.Round
		if err := decoder.Decode(&round); err == io.EOF && found {
			return nil
		} else if err != nil {
			return err
		}
		if err := use(&round); err != nil {
			return err
		}
	}
}

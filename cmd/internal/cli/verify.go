package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/mod/sumdb/tlog"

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
		seen := history{}
		verify := func(r *record.Round) error {
			if _, err := r.VerifyForLog(fed); err != nil {
				return err
			}
			if err := seen.add(fed, r); err != nil {
				return err
			}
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

// A history has what some rounds, in any order, say of the log's subtrees. It takes a few hundred
// bytes for each round. Rounds that are far apart may have no subtree in common, and so cannot be compared.
type history map[subtree]subtreeClaim

// A subtree is the 2^height rounds before end.
type subtree struct {
	end    uint64
	height int
}

type subtreeClaim struct {
	hash  tlog.Hash
	round uint64 // that was signed with this hash
}

// add takes a verified round, unless it contradicts one that was added before.
func (h history) add(fed *federation.Federation, r *record.Round) error {
	height := bits.TrailingZeros64(r.Number + 1)
	hashes := map[subtree]tlog.Hash{{r.Number + 1, height}: r.Subtree(fed, height)}
	for i, end := 0, r.Number; end > 0; i, end = i+1, end&(end-1) { // the proof has a subtree for each bit
		hashes[subtree{end, bits.TrailingZeros64(end)}] = r.Proof[i]
	}
	for tree, hash := range hashes {
		if earlier, known := h[tree]; known && earlier.hash != hash {
			return errContradiction(earlier.round, r.Number)
		}
		h[tree] = subtreeClaim{hash, r.Number}
	}
	return nil
}

func errContradiction(a, b uint64) error {
	return fmt.Errorf("rounds %d and %d are both co-signed, yet contradict each other: the log has forked", a, b)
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

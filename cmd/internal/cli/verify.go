package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"

	"github.com/spf13/cobra"
	"github.com/transparency-dev/formats/proof"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/textfile"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/record"
)

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify --federation FILE ROUND...",
		Short: "Check saved rounds, offline",
		Long: `Verify checks that five of the seven servers co-signed each round in the files,
and prints what they signed. It makes no connection. A file holds rounds as JSON,
from "read --json" or a server's page, or one round in binary, or a round's .tlog-proof.
"-" is standard input.`,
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
			if _, err := r.VerifyForLog(fed); err != nil && fed.At(r.Number).Era() == fed.Era() && r.OfLaterEra(fed) {
				return errMaybeOldFile
			} else if err != nil {
				return err
			}
			if err := seen.add(r.Number, r.Subtree(fed, 0), r.Proof); err != nil {
				return err
			}
			return printRound(cmd.OutOrStdout(), r, false)
		}
		for _, file := range files {
			err := eachSavedRound(file, verify, func(p *proof.TLogProof) error { return verifyProof(cmd.OutOrStdout(), fed, seen, p) })
			if _, unreadable := errors.AsType[*os.PathError](err); unreadable {
				return err
			} else if err == errMaybeOldFile {
				return fmt.Errorf("%s cannot be checked with %s, so do not rely on it yet: %w", file, *path, err)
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

// Offline, a round of a later era looks just like one that was altered.
var errMaybeOldFile = errors.New("either the federation has changed since that copy of its file, or the round has been altered; " +
	"get a fresh federation.toml from any server, and verify again: if you see this then too, the round is false")

// verifyProof checks and prints what a tlog-proof says of its round.
func verifyProof(w io.Writer, fed *federation.Federation, seen history, p *proof.TLogProof) error {
	var path record.Proof
	for _, hash := range p.Hashes {
		path = append(path, hash)
	}
	signers, err := record.VerifyLeaf(fed, p.Index, p.ExtraData, path, p.Checkpoint)
	if errors.Is(err, record.ErrUnknownSigner) && fed.At(p.Index).Era() == fed.Era() {
		return errMaybeOldFile
	} else if err != nil {
		return err
	}
	s, err := record.Summarize(p.ExtraData)
	if err == nil {
		err = seen.add(p.Index, tlog.RecordHash(p.ExtraData), path)
	}
	if err == nil {
		_, err = fmt.Fprintf(w, "%s; co-signed by %v\n  ! This proof holds no texts. Only the saved round proves what a post said.\n",
			headline(s), signers)
	}
	return err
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
func (h history) add(number uint64, leaf tlog.Hash, proof record.Proof) error {
	height, top := bits.TrailingZeros64(number+1), leaf
	for _, left := range proof[:height] {
		top = tlog.NodeHash(left, top)
	}
	hashes := map[subtree]tlog.Hash{{number + 1, height}: top}
	for i, end := 0, number; end > 0; i, end = i+1, end&(end-1) { // the proof has a subtree for each bit
		hashes[subtree{end, bits.TrailingZeros64(end)}] = proof[i]
	}
	for tree, hash := range hashes {
		if earlier, known := h[tree]; known && earlier.hash != hash {
			return errContradiction(earlier.round, number)
		}
		h[tree] = subtreeClaim{hash, number}
	}
	return nil
}

func errContradiction(a, b uint64) error {
	return fmt.Errorf("rounds %d and %d are both co-signed, yet contradict each other: the log has forked", a, b)
}

// maxProof is more than any tlog-proof takes. What is cut there does not verify.
const maxProof = 1 << 20

func eachSavedRound(path string, use func(*record.Round) error, useProof func(*proof.TLogProof) error) (err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return err
		}
		defer file.Close()
	}
	in := bufio.NewReader(textfile.Reader(file))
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
	if first[0] == 'c' { // as in c2sp.org
		b, err := io.ReadAll(io.LimitReader(in, maxProof))
		var p proof.TLogProof
		if err = cmp.Or(err, p.Unmarshal(bytes.TrimSpace(b))); err != nil {
			return err
		}
		return useProof(&p)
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

package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/envproxy"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/record"
)

func readCommand() *cobra.Command {
	var source BulletinFlags
	var from uint64
	var follow, asJSON bool
	cmd := &cobra.Command{
		Use:   "read --federation FILE",
		Short: "Verify and print the bulletin's rounds",
		Long: `Read prints rounds in order, from the first to the newest. It trusts no server:
a round is printed only once five co-signatures have been checked on this machine.`,
		Example: `  lanternwall read --federation federation.toml --last 10
  lanternwall read --federation federation.toml --from 4200 --follow --json`,
		Args: cobra.NoArgs,
	}
	source.Add(cmd)
	cmd.Flags().Uint64Var(&from, "from", 0, "start at round `N`")
	last := cmd.Flags().Uint64("last", 0, "start with the newest `N` rounds")
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing rounds as they are published")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object a round, which verify can check later")
	cmd.MarkFlagsMutuallyExclusive("from", "last")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_, reader, err := source.Open()
		if err != nil {
			return err
		}
		// OnError is set before the first request, because Latest leaves some running.
		var following atomic.Bool
		warn := RateLimitErrors(reader, func(url string, err error) {
			cmd.PrintErrf("lanternwall: %s: %s; still trying\n", url, sanitize.Text(err.Error()))
		})
		reader.OnError = func(url string, err error) {
			if following.Load() {
				warn(url, err)
			}
		}
		ctx := cmd.Context()
		next, err := nextRound(ctx, reader)
		// A follower can wait out an outage, and anyone can read on for as long as there are rounds.
		// But only the newest round says where --last starts.
		unsure := errors.Is(err, bulletin.ErrUnsure)
		if err != nil && (!follow && !unsure || cmd.Flags().Changed("last") || errors.Is(err, record.ErrOtherFederation)) {
			return source.explain(err)
		}
		if cmd.Flags().Changed("last") {
			from = next - min(next, *last)
		}
		show := func(r *record.Round) error { return printRound(cmd.OutOrStdout(), r, asJSON) }
		if follow {
			following.Store(true)
			return followRounds(ctx, reader, from, show)
		}
		if unsure {
			next = math.MaxUint64
		} else if from >= next {
			cmd.PrintErrf("Round %d has not been published yet; --follow waits for it.\n", from)
		}
		var previous *record.Round
		for n := from; n < next; n++ {
			round, err := reader.Round(ctx, n)
			switch {
			case unsure && errors.Is(err, bulletin.ErrNotPublished):
				cmd.PrintErrf("Round %d has not been published yet; --follow waits for it.\n", n)
				return nil
			case err != nil:
				return source.explain(err)
			case previous != nil && !round.Follows(reader.Federation(), previous):
				return errContradiction(n-1, n)
			}
			previous = round
			if err := show(round); err != nil {
				return err
			}
		}
		return nil
	}
	return cmd
}

func nextRound(ctx context.Context, reader *bulletin.Reader) (uint64, error) {
	newest, err := reader.Latest(ctx)
	if errors.Is(err, bulletin.ErrNotPublished) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return newest.Number + 1, nil
}

func followRounds(ctx context.Context, reader *bulletin.Reader, from uint64, show func(*record.Round) error) error {
	for round, err := range reader.Follow(ctx, from) {
		if err == nil {
			err = show(round)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// explain turns err into advice that is safe to print. A server may have chosen parts of err.
func (s *BulletinFlags) explain(err error) error {
	switch {
	case errors.Is(err, record.ErrOtherFederation):
		return errors.New("these servers publish another federation's bulletin: check that you have the right federation file")
	case errors.Is(err, federation.ErrForked):
		return federation.ErrForked
	case errors.Is(err, context.Canceled):
		return errors.New("interrupted before the newest round")
	case errors.Is(err, bulletin.ErrUnsure):
		return fmt.Errorf("cannot be sure which round is the newest, or get any further one (%s): "+
			"try again later; --from shows the rounds that can be had, and --follow waits for more", sanitize.Text(err.Error()))
	case len(s.servers) > 0:
		return fmt.Errorf("cannot read the bulletin there (%s): "+
			"name another server, or leave out --server to ask all seven", sanitize.Text(err.Error()))
	}
	return fmt.Errorf("cannot read the bulletin (%s): "+
		"check your connection, or name a server or mirror with --server", sanitize.Text(err.Error()))
}

// RateLimitErrors passes on at most one error every five minutes for each of reader's sources.
// Addresses that have been left count together as one more, since a liar can announce any number.
func RateLimitErrors(reader *bulletin.Reader, report func(url string, err error)) func(string, error) {
	var mu sync.Mutex
	reported := make(map[int]time.Time)
	return func(url string, err error) {
		mu.Lock()
		defer mu.Unlock()
		if source := slices.Index(reader.Sources(), url); time.Since(reported[source]) > 5*time.Minute {
			reported[source] = time.Now()
			report(url, err)
		}
	}
}

func headline(s record.Summary) string {
	title := fmt.Sprintf("Round %d, %s", s.Number, s.Closed.UTC().Format("2006-01-02 15:04:05 UTC"))
	switch {
	case s.Outcome != record.Published:
		return fmt.Sprintf("%s: aborted (%s)", title, s.Outcome.Reason())
	case s.Posts == 1:
		return fmt.Sprintf("%s: 1 post from a crowd of %d", title, s.Participants)
	}
	return fmt.Sprintf("%s: %d posts from a crowd of %d", title, s.Posts, s.Participants)
}

func printRound(w io.Writer, r *record.Round, asJSON bool) error {
	if asJSON {
		b, err := r.MarshalJSON()
		if err == nil {
			_, err = fmt.Fprintf(w, "%s\n", sanitize.JSON(b))
		}
		return err
	}
	var b bytes.Buffer
	b.WriteString(headline(record.Summary{Number: r.Number, Outcome: r.Outcome, Closed: r.Closed, Participants: r.Participants, Posts: len(r.Posts)}))
	if r.Outcome == record.Published && r.Unrecovered > 0 {
		fmt.Fprintf(&b, ", %d or more unread", r.Unrecovered)
	}
	if len(r.Convicted) > 0 {
		fmt.Fprintf(&b, ", %d excluded", len(r.Convicted))
	}
	fmt.Fprintf(&b, "; co-signed by %v\n", r.Signers())
	for i, post := range r.Posts {
		switch notice := post.Withheld; {
		case notice == nil:
			fmt.Fprintf(&b, "  | %s\n", sanitize.Text(post.Text))
		case notice.Reason == "":
			fmt.Fprintf(&b, "  ! Post %d is missing from this copy. Another server or mirror may have it.\n", i+1)
		default:
			fmt.Fprintf(&b, "  ! Post %d is withheld. Another server or mirror may have it. "+
				"The reason given, which nobody has signed: %s\n", i+1, sanitize.Text(notice.Reason))
		}
	}
	_, err := w.Write(b.Bytes())
	return err
}

// BulletinFlags say which bulletin to read, and where.
type BulletinFlags struct {
	federation string
	servers    []string
}

// Add gives cmd the flags.
func (s *BulletinFlags) Add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.federation, "federation", "federation.toml", "the federation's `FILE`")
	cmd.Flags().StringArrayVar(&s.servers, "server", nil,
		"ask only this server or mirror, by `NUMBER or URL`; may be repeated")
}

// Open returns the federation and a reader of its bulletin.
func (s *BulletinFlags) Open() (*federation.Federation, *bulletin.Reader, error) {
	if _, err := envproxy.Check(); err != nil {
		return nil, nil, err
	}
	fed, err := federation.Load(s.federation)
	if err != nil {
		return nil, nil, err
	}
	for _, server := range s.servers {
		if n, _ := strconv.Atoi(server); 1 <= n && n <= federation.Size {
			continue
		}
		if u, err := url.Parse(server); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, nil, fmt.Errorf("%q is not a server: "+
				"give a number from 1 to 7, or a URL like https://wall.example.org", server)
		}
	}
	return fed, bulletin.NewReader(fed, s.servers...), nil
}

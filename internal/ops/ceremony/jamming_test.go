package ceremony

import (
	"context"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestEachFounderAcceptsThatWholeTablesCanBeJammed(t *testing.T) {
	whole := rules
	whole.Tables = federation.Whole
	for _, c := range []struct {
		flag        bool
		typed, want string
	}{
		{false, "no\nyes\n", "you did not accept whole tables"}, {false, "yes\n", "no keyboard"}, {false, "yes\nno\n", "you did not confirm"},
		{false, "yes\nyes\n", ""}, {true, "no\n", "you did not confirm"}, {true, "yes\n", ""},
	} {
		p, out := newTestParticipant(t, c.typed)
		p.AcceptsJamming = c.flag
		v := reply{Stage: founded, Federation: string(must.Get(draftFederation(whole, []federation.ServerCard{p.card})).Marshal())}
		confirmed := false
		err := runFor(t, p, func(_ context.Context, r request) (reply, error) {
			confirmed = confirmed || r.Confirmed != ""
			return v, nil
		})
		if c.want != "" {
			wantError(t, err, c.want)
		}
		if confirmed != (c.want == "") || confirmed != (err == nil) || strings.Contains(out.String(), operator.JammingQuestion) == c.flag {
			t.Errorf("%+v: %v, after:\n%s", c, err, out)
		}
	}
}

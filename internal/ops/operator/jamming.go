package operator

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/lanternwall/lanternwall/federation"
)

// JammingFlag names the flag with which a script answers [JammingQuestion].
const JammingFlag = "accept-jamming"

// JammingQuestion is put to each operator who is about to agree to whole tables. Its figures are
// from "Progress" in docs/whole-tables.md.
const JammingQuestion = `These rules choose whole tables, which members can jam. The default tables cannot be jammed.
At the default size:
  - About a hundred colluding members can keep saved posts out of a published round.
    The senders are told, and their posts go again later.
  - 861 can stop every post, for as long as they like.
  - 1,401 can abort every round, and count the posts that wait. That narrows down who sent them.
None of those members is found or excluded. See docs/whole-tables.md.
Have you read this, and do you accept it? Type yes or no.`

// ErrJammingNotAccepted is for an operator who has not said yes to [JammingQuestion].
var ErrJammingNotAccepted = errors.New("you have not accepted that whole tables can be jammed, so nothing has changed: " +
	"type yes, or give --" + JammingFlag + " in a script, or choose the default tables")

// ConfirmTables returns an error if the tables are whole, unless the operator says yes to [JammingQuestion].
func ConfirmTables(ctx context.Context, in io.Reader, out io.Writer, tables federation.Tables) error {
	if tables != federation.Whole {
		return nil
	}
	fmt.Fprintln(out, JammingQuestion)
	answer := make(chan string, 1)
	go func() { answer <- ReadYesOrNo(bufio.NewScanner(in), out) }()
	select {
	case <-ctx.Done():
	case word := <-answer:
		if word == "yes" {
			return nil
		}
	}
	return ErrJammingNotAccepted
}

// ReadYesOrNo returns yes or no, or nothing if the input has ended.
func ReadYesOrNo(in *bufio.Scanner, out io.Writer) string {
	for in.Scan() {
		if word := strings.ToLower(strings.TrimSpace(in.Text())); word == "yes" || word == "no" {
			return word
		}
		fmt.Fprintln(out, "Type yes or no.")
	}
	return ""
}

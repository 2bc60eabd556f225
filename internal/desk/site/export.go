package site

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"regexp"
	"time"

	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// exportBatch is how many posts an export holds in memory.
const exportBatch = 1000

type exportFormat struct {
	extension, contentType string
	write                  func(io.Writer, iter.Seq[Post])
}

var (
	asJSON = exportFormat{"json", "application/json", writeJSON}
	asCSV  = exportFormat{"csv", "text/csv; charset=utf-8", writeCSV}
)

// export sends all that a search finds, or else all the stars and notes.
func (s server) export(format exportFormat) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		var posts []Post
		starred := r.URL.Query().Has("starred")
		if starred {
			posts, err = s.lookUp(r.Context(), s.marked(isKept)...)
		} else if err = s.prepareSearch(w, r); err == nil {
			posts, err = s.Find(r.Context(), typed(r), index.Search{Limit: exportBatch})
		}
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", format.contentType)
		w.Header().Set("Content-Disposition", "attachment; filename=posts."+format.extension)
		format.write(w, func(yield func(Post) bool) {
			for {
				for _, post := range posts {
					if !yield(post) {
						return
					}
				}
				if starred || len(posts) < exportBatch {
					return
				}
				http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Minute))
				http.NewResponseController(w).SetReadDeadline(time.Time{})
				if posts, err = s.Find(r.Context(), typed(r), index.Search{Until: posts[len(posts)-1].Place(), Limit: exportBatch}); err != nil {
					panic(http.ErrAbortHandler) // so that a part does not pass for the whole
				}
			}
		})
		return nil
	}
}

func writeJSON(w io.Writer, posts iter.Seq[Post]) {
	io.WriteString(w, `{"version":1,"posts":[`)
	comma := ""
	for post := range posts {
		fmt.Fprintf(w, "%s\n%s", comma, sanitize.JSON(must.Get(json.Marshal(post))))
		comma = ","
	}
	io.WriteString(w, "\n]}\n")
}

func writeCSV(w io.Writer, posts iter.Seq[Post]) {
	io.WriteString(w, "\ufeff") // without this, Excel does not read UTF-8
	table := csv.NewWriter(w)
	defer table.Flush()
	table.UseCRLF = true
	table.Write([]string{"time", "round", "post", "copies", "text", "starred", "note", "proof"})
	for p := range posts {
		closed := ""
		if !p.Closed.IsZero() {
			closed = p.Closed.Format(time.RFC3339)
		}
		table.Write([]string{closed, fmt.Sprint(p.Round), fmt.Sprint(p.Number), fmt.Sprint(p.Copies),
			cell(p.Text), fmt.Sprint(p.Starred), cell(p.Note), p.Proof})
	}
}

// formula finds what could start one. In many countries a spreadsheet also starts a cell at a semicolon.
var formula = regexp.MustCompile(`(^|;)([\pZ\pC"]*[-=+@－＝＋＠])`)

// cell makes a text into one line that a spreadsheet takes as text.
func cell(text string) string { return formula.ReplaceAllString(sanitize.Text(text), "$1'$2") }

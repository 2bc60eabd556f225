//go:build unix

package main

import "regexp"

const module = "github.com/lanternwall/lanternwall/"

// A scope is a package, or with "/..." a tree of them, whose checks are listed.
type scope struct {
	dir      string
	testedIn []string // other packages whose tests may answer for its checks
	ownFiles []string // files that handle only what this machine or its owner wrote, or that depend on its processor
}

// The first scope that fits a package applies. Every package must be in a scope
// or in leftOut, so that a new one is not forgotten.
var scopes = []scope{
	{dir: "bulletin"},
	{dir: "client", testedIn: []string{"client/live"}, ownFiles: []string{"folder.go", "queue.go"}},
	{dir: "federation", ownFiles: []string{"key.go"}},
	{dir: "record"},
	{dir: "internal/archive"},
	{dir: "internal/attendance"},
	{dir: "internal/batch"},
	{dir: "internal/client/session", testedIn: []string{"client"}},
	{dir: "internal/desk", ownFiles: []string{"desk.go", "indexer.go"}},
	{dir: "internal/desk/query"},
	{dir: "internal/desk/site", testedIn: []string{"internal/desk"}},
	{dir: "internal/factored", testedIn: []string{"internal/server"}},
	{dir: "internal/factored/...", ownFiles: []string{"simd_amd64.go", "simd_other.go", "products_amd64.go"}},
	{dir: "internal/front", testedIn: []string{"internal/server/clientport"}, ownFiles: []string{"files_unix.go", "files_other.go"}},
	{dir: "internal/front/link"},
	{dir: "internal/front/webrelay"},
	{dir: "internal/ledger"},
	{dir: "internal/ops/ceremony", ownFiles: []string{"ceremony.go"}},
	{dir: "internal/ops/door", ownFiles: []string{"door.go", "stock.go", "tally.go", "dispenser.go"}},
	{dir: "internal/order/...", ownFiles: []string{"disk.go", "progress.go", "resume.go", "wal.go"}},
	{dir: "internal/roots", ownFiles: []string{"disk.go"}},
	{dir: "internal/round"},
	{dir: "internal/server", ownFiles: []string{"config.go", "roundhost.go"}},
	{dir: "internal/server/clientport", testedIn: []string{"internal/server"}},
	{dir: "internal/server/fronts"},
	{dir: "internal/server/peer"},
	{dir: "internal/server/replica", testedIn: []string{"internal/server"}},
	{dir: "internal/submission/..."},
	{dir: "internal/sys/coder", testedIn: []string{"internal/wire", "internal/ledger"}},
	{dir: "internal/sys/connlimit"},
	{dir: "internal/ui/page"},
	{dir: "internal/ui/page/view"},
	{dir: "internal/ui/web"},
	{dir: "internal/update"},
	{dir: "internal/whole/...", ownFiles: []string{"simd_amd64.go", "simd_other.go", "expand_amd64.go", "expand_other.go"}},
	{dir: "internal/wire"},
	{dir: "internal/wire/tunnel"},
}

// leftOut are the packages that are not searched, and why.
var leftOut = map[string]string{
	"cmd/...":                   "they read their owner's arguments, and leave the rest to other packages",
	"client/live":               "for tests",
	"smoke":                     "for tests",
	"deploy":                    "for tests",
	"drill/...":                 "for tests",
	"federation/federationtest": "for tests",
	"record/recordtest":         "for tests",
	"internal":                  "for tests",
	"internal/client/...":       "they read the client's own folder",
	"internal/desk/...":         "they read the desk's own disk, and rounds that the archive has verified",
	"internal/front/remote":     "it reads its owner's file, and leaves the rest to other packages",
	"internal/mutate/...":       "for tests",
	"internal/kinds/...":        "it only names the kinds of table",
	"internal/roots/rootstest":  "for tests",
	"internal/round/roundtest":  "for tests",
	"internal/round/task":       "it takes no input from outside",
	"internal/ops/...":          "they read their owner's files, and leave the rest to other packages",
	"internal/server/datadir":   "it reads the server's own disk",
	"internal/server/health":    "it defines types, and takes no input from outside",
	"internal/server/homedir":   "it reads its owner's files",
	"internal/server/https":     "it leaves what comes from outside to the TLS and ACME libraries",
	"internal/server/keyring":   "it reads the server's own disk",
	"internal/server/monitor":   "it takes no input from outside",
	"internal/simulation":       "for tests",
	"internal/sys/retryafter":   "it refuses nothing, and its callers bound what it returns",
	"internal/sys/...":          "the rest take no input from outside",
	"internal/ui/atom":          "it escapes text, and refuses none",
	"internal/ui/browser/...":   "it writes static files, and leaves requests for them to package http",
	"internal/ui/browsertest":   "for tests",
	"internal/ui/sanitize":      "it escapes text, and refuses none",
	"internal/upgrade":          "it reads the server's own disk, and snapshots whose hash five servers have signed",
	"internal/withhold":         "it reads its owner's list, and leaves the rest to the archive",
	"internal/ui/style":         "it takes no input",
	"internal/ui/words":         "it takes no input",
}

// outsideTypes are what arrives from others, besides the messages of package
// wire and the statements of the ledger.
var outsideTypes = regexp.MustCompile(`^(net\.Conn|crypto/tls\.ConnectionState|net/http\.(Request|Response)|internal/wire\.(Message|Sender|TLSConn)|internal/ledger\.Signed|` +
	`internal/front/link\.Frame|internal/round\.Shares|internal/factored/share\.Shares|internal/ledger\.(Commitment|eraChange)|` +
	`internal/submission\.(Header|Dealing|MAC|Shared|account)|internal/batch\.Roster|internal/wire\.DealtRoots|record\.(Round|Brief)|federation\.(Enrolment|Invitation)|` +
	`github\.com/cometbft/cometbft/(p2p\.Envelope|types\.(Block|Vote|Proposal|Commit|Part)|proto/.*))$`)

// reporters are the functions and values that make an error, or tell someone of one.
var reporters = regexp.MustCompile(`^(errors\.New|fmt\.Errorf|http\.(Error|NotFound)|(.*\.)?([cC]aught|[rR]eportLie|fail|refuse|[mM]istake|Lied|.*_REJECT))$`)

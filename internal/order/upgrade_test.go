package order

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

const (
	engineModule = "github.com/cometbft/cometbft"
	// reviewedVersion is the one against which the list below was last read.
	reviewedVersion = "v0.40.1"
)

// assumptions is all that this package takes for granted in CometBFT, beyond what
// it documents. Each has the test that fails if it stops being true.
var assumptions = []struct{ that, test string }{
	// host.go, link.go, network.go
	{"it calls only some methods of the five interfaces that we embed as nil", "TestEngineCallsOnlyWhatWeDefine"},
	{"it has nine kinds of message, whose cost and effect the links know", "TestEngineHasTheMessagesThatWeKnow"},
	{"a message keeps its size when it is decoded, also by the version before", "TestFiveCommitAndFourDoNot"},
	{"a server's own old prevote is the only vote that can hang it", "TestTrapOwnOldPrevote"},
	// pacer.go
	{"it asks whether a peer is running before each pass of gossip, and nowhere else", "TestEngineAsksBeforeEachPassOfGossip"},
	// engine.go
	{"it logs msgBlockComplete and msgConsensusFailure, in those words", "TestEngineSaysWhatWeListenFor"},
	{"it logs msgBlockComplete before it looks at the block, and can then be made to forget it", "TestNonCanonicalBlocks"},
	{"it recovers from a panic on its own goroutine, and stops", "TestAPanicIsNotRepeated"},
	{"once it is told to stop, it can wait only for room in statsMsgQueue and peerMsgQueue", "TestAnEngineStopsWithItsQueueFull"},
	// ticker.go. The fields of its unexported timeout are checked by the compiler.
	{"a timeout for prevotes makes it precommit, from any earlier step of the round", "TestEnginePrecommitsAtHalfTime"},
	{"it sets the timeout for a proposal on its own goroutine, as each round begins", "TestMajoritiesFromOtherRoundsCount"},
	// locks.go
	{"it reports a second vote on its own goroutine, and counts it after a claim", "TestALockOutlivesARestart"},
	{"it counts no second prevote without a claim", "TestSecondVotesCountOnlyNearAMajority"},
	{"five prevotes make it take the parts of their block, and propose that block next", "TestALockIsGossipedWithItsBlock"},
	{"a claim and five precommits make it decide, whatever other precommits it has", "TestACommitIsGossiped"},
	{"with those rules, its locking lets five servers decide", "TestTwoServersCannotStopTheLog"},
	// wal.go, signer.go, resume.go
	{"it keeps its write-ahead log in the field wal, and opens no file if that is set", "TestJunkCannotFillTheDisk"},
	{"it starts without a replay if that log has nothing, so the inputs that it does not log cannot cost a lock", "TestARestartCannotForkTheLog"},
	{"it goes on from the round, step, votes and lock that we set before it starts", "TestAReplayKeepsEveryLock"},
	{"its peers send again the votes of the step that it is at, and each makes it look at that step", "TestAReplayKeepsEveryLock"},
	{"its locked block is the one that it precommits, when it asks for the signature", "TestALockOutlivesARestart"},
	{"it takes no signature from a signer that returns an error", "TestNoVoteLeavesUnsaved"},
	{"it encodes the records of a write-ahead log as before", "TestFalseVotesInTheFileAreIgnored"},
	// chain.go, encoding.go
	{"at power 10, no rule for the median that it accepts lets two servers set the time", "TestTrapTwoClocksCannotSetTheTime"},
	{"it encodes blocks, commits, votes and its state as before, so that old and new servers agree", "TestVectors"},
}

func goList(t *testing.T, args ...string) []string {
	out, err := exec.Command("go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatal("go list:", err)
	}
	return strings.Split(strings.TrimSpace(string(out)), "\n")
}

func parseAll(files *token.FileSet, paths []string) (parsed []*ast.File) {
	for _, path := range paths {
		parsed = append(parsed, must.Get(parser.ParseFile(files, path, nil, parser.SkipObjectResolution)))
	}
	return parsed
}

func engineSource(t *testing.T, files *token.FileSet, pkg string) []*ast.File {
	return parseAll(files, goList(t, "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`, engineModule+"/"+pkg))
}

// functions returns the functions in some files, by "name" or "Receiver.name".
func functions(files []*ast.File) map[string]*ast.FuncDecl {
	found := map[string]*ast.FuncDecl{}
	for _, file := range files {
		for _, d := range file.Decls {
			if f, ok := d.(*ast.FuncDecl); ok && f.Recv == nil {
				found[f.Name.Name] = f
			} else if ok {
				found[strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*")+"."+f.Name.Name] = f
			}
		}
	}
	return found
}

func ourFunctions() map[string]*ast.FuncDecl {
	return functions(parseAll(token.NewFileSet(), must.Get(filepath.Glob("*.go"))))
}

func TestEngineVersionWasReviewed(t *testing.T) {
	if version := goList(t, "-m", "-f", "{{with .Replace}}replaced {{end}}{{.Version}}", engineModule)[0]; version != reviewedVersion {
		t.Errorf("CometBFT is at %s: read its changes to consensus/ against the reliances in this file, run BenchmarkObstruct, and then change reviewedVersion", version)
	}
	ours := ourFunctions()
	for _, r := range assumptions {
		if ours[r.test] == nil {
			t.Errorf("there is no %s to show that %s", r.test, r.that)
		}
	}
}

// A call of a method that we left nil would panic, perhaps only years later.
func TestEngineCallsOnlyWhatWeDefine(t *testing.T) {
	t.Parallel()
	standsFor := map[string]string{
		"p2p.Peer": "link", "p2p.Switcher": "p2pSwitch",
		"state.BlockStore": "blockStore", "state.Store": "stateStore", "proxy.AppConnConsensus": "application",
	}
	// The calls that never happen here, by the function that makes them.
	unreached := map[string]string{
		// Vote extensions are off in our genesis, and nothing changes its parameters.
		"BlockExecutor.ExtendVote":          "ExtendVote",
		"BlockExecutor.VerifyVoteExtension": "VerifyVoteExtension",
		"State.finalizeCommit":              "SaveBlockWithExtendedCommit",
		"State.ingestBlock":                 "SaveBlockWithExtendedCommit",
		"State.votesFromExtendedCommit":     "LoadBlockExtendedCommit",
		"pickVoteToSend":                    "LoadBlockExtendedCommit",
		// application.Commit never asks for pruning.
		"BlockExecutor.pruneBlocks": "PruneBlocks PruneStates",
		// It first looks the peer up in noStatistics.
		"Reactor.peerStatsRoutine": "MarkPeerAsGood",
		// These belong to the stock node and its commands.
		"Handshaker.ReplayBlocksWithContext": "InitChain LoadLastFinalizeBlockResponse",
		"Handshaker.replayBlock":             "LoadBlock",
		"Handshaker.replayBlocks":            "LoadBlock",
		"Rollback":                           "DeleteLatestBlock Load LoadConsensusParams"}

	files, exports := token.NewFileSet(), map[string]string{}
	for _, line := range goList(t, "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", engineModule+"/consensus") {
		path, file, _ := strings.Cut(line, " ")
		exports[path] = file
	}
	checker := types.Config{Importer: importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	ours, lacking := ourFunctions(), map[string][]string{}
	for _, pkg := range []string{"consensus", "state"} {
		source, info := engineSource(t, files, pkg), &types.Info{Selections: map[*ast.SelectorExpr]*types.Selection{}}
		must.Get(checker.Check(engineModule+"/"+pkg, files, source, info))
		for name, f := range functions(source) {
			for n := range ast.Preorder(f) {
				if call, ok := n.(*ast.SelectorExpr); ok && info.Selections[call] != nil {
					on := standsFor[types.TypeString(info.Selections[call].Recv(), (*types.Package).Name)]
					if on != "" && ours[on+"."+call.Sel.Name] == nil {
						lacking[name] = append(lacking[name], call.Sel.Name)
					}
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(lacking)) {
		if methods := strings.Join(slices.Compact(slices.Sorted(slices.Values(lacking[name]))), " "); unreached[name] != methods {
			t.Errorf("%q: %q, // CometBFT calls these: define them, or list them with the reason why it cannot here", name, methods)
		}
	}
	for name := range unreached {
		if lacking[name] == nil {
			t.Errorf("%s no longer calls anything that we lack: take it off the list", name)
		}
	}
}

func TestEngineSaysWhatWeListenFor(t *testing.T) {
	t.Parallel()
	engine := functions(engineSource(t, token.NewFileSet(), "consensus"))
	for message, want := range map[string]string{msgBlockComplete: "cs.Logger.Info in State.addProposalBlockPart", msgConsensusFailure: "cs.Logger.Error in State.receiveRoutine"} {
		var got []string
		for name, f := range engine {
			for n := range ast.Preorder(f) {
				if call, ok := n.(*ast.CallExpr); ok && len(call.Args) > 0 && types.ExprString(call.Args[0]) == strconv.Quote(message) {
					got = append(got, types.ExprString(call.Fun)+" in "+name)
				}
			}
		}
		if !slices.Equal(got, []string{want}) {
			t.Errorf("%q is logged by %q, and engineLogger needs it from %s alone", message, got, want)
		}
	}
}

func TestEngineHasTheMessagesThatWeKnow(t *testing.T) {
	var kinds []string
	for _, wrapper := range new(cmtcons.Message).XXX_OneofWrappers() {
		kinds = append(kinds, reflect.TypeOf(wrapper).Elem().Field(0).Name)
	}
	if got := fmt.Sprint(kinds); got != "[NewRoundStep NewValidBlock Proposal ProposalPol BlockPart Vote HasVote VoteSetMaj23 VoteSetBits]" {
		t.Errorf("the kinds are now %s: see what link.receive should let through", got)
	}
}

package main

import (
	"os/exec"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

// scriptFederation runs seven servers until the script ends. It sets FEDERATION
// to their file, and INVITATION to an unused invitation.
func scriptFederation(ts *testscript.TestScript, _ bool, _ []string) {
	addresses, release, err := localnet.Reserve()
	ts.Check(err)
	ts.Defer(release)
	rules := federation.Federation{Period: 2 * time.Second, Capacity: 10}
	n, err := localnet.Create(ts.MkAbs("federation"), localnet.Plan{Rules: rules, Addresses: addresses})
	ts.Check(err)
	program, err := exec.LookPath("lanternwall") // testscript has put it on the path
	ts.Check(err)
	ts.Defer(n.Stop)
	ts.Check(n.Start(program))
	ts.Setenv("FEDERATION", n.FederationFile())
	ts.Setenv("INVITATION", n.Invite(1).String())
}

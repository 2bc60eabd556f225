// Package simulation holds no code but its tests, which run the real ledger and
// the real steps after the close for seven servers, under schedules drawn from
// a seed, and check each against docs/protocol.md, "Invariants".
//
// A schedule is a storm and then a calm. In the storm messages are lost,
// delayed and reordered, the log stalls, and any server may restart. Throughout,
// two servers lie, propose hostile blocks or lose their disks, and some clients
// attack. Nothing may ever go wrong, and in the calm everything must finish.
//
//	go test ./internal/simulation                                a few schedules
//	go test ./internal/simulation -timeout 0 -schedules 10000    as in CI
//	go test ./internal/simulation -run Schedules -v -seed 1234   replay one, with its story
//
// Packages ledger, tally, audit, submission, share, pad and table are the real
// ones. What joins them is a model of package server, and the log is a list of
// blocks: sockets, files, consensus, sealing and receipts are for the drill to
// test. So is the third invariant, which is about a client's traffic.
package simulation

// Package simulation holds no code but its tests. They run seven real servers' rounds and
// some real clients in virtual time, under schedules drawn from a seed. Each schedule is
// checked against the promises, and against docs/protocol.md, "Invariants".
//
// A schedule has a faulty phase (the storm), and then a phase without faults (the calm). In the
// storm messages are lost, delayed and reordered, the network splits, the log stalls, disks fill,
// and any server or client may restart. Throughout, two servers lie or lose their disks, and some
// clients attack. Nothing may ever go wrong, and in the calm a round must publish with every honest
// client.
//
//	go test ./internal/simulation                                         a few schedules
//	go test ./internal/simulation -timeout 0 -run Schedules -schedules 11600   as in CI
//	go test ./internal/simulation -run Schedules -v -seed 1234            replay one, with its event log
//	go run ./internal/mutate -defences simulation/                        see the checks fail
//
// Packages round, ledger, submission, batch, roots, update, session and outbox are the real ones, and
// so are the tables. These files stand for the rest:
//
//	scheduler_test.go  goroutines and the clock
//	network_test.go    sockets
//	disk_test.go       files
//	log_test.go        the consensus
//	server_test.go     package server, which plugs those in
//	client_test.go     package client, likewise; and the attackers
//
// The liars are in liar*_test.go, one schedule's cluster is in cluster_test.go, and the checks in
// check_*_test.go. What liars and checks need to know of a kind of table is in the file of that
// name, and for product shares in *_products_test.go. In stuck_test.go scripts get a round stuck, and in
// widening_test.go they attack a widening. In long_test.go rounds last a day.
package simulation

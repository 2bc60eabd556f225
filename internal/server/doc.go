// Package server is one of a federation's seven servers: the sockets, files and clocks
// around the pure packages ledger and round.
//
// [Run] runs one era after another. For each era, server.go builds the parts below and
// starts them. No part knows the server as a whole, and each uses only parts that are
// listed after it. Names without ".go" are packages in this folder.
//
//	run.go        one era after another
//	server.go     a server with a seat: builds, starts and stops the rest
//	standby.go    a server without a seat, or without its era's first ledger
//	private.go    the operator's port (status.go, state.go)
//	fronts.go     the fronts in other processes (fronts)
//	web.go        the public web port
//	peers.go      what other servers ask, and how fast they may
//	moves.go      servers' new addresses
//	withheld.go   withheld posts, and texts that the archive lacks
//	handover.go   the end of an era (successor.go, snapshot.go)
//	clientport    the links to the fronts, which hold clients' connections
//	replica       the ledger, and submitting to the log
//	monitor       the operator's log, the metrics, and which peers have lied
//	peer          the links to the other six servers
//	datadir       the data folder (keyring)
//	homedir       the home folder and the settings (https)
//	health        the types of the status
//
// roundhost.go adapts these parts to the interfaces of package round.
package server

// Package round is one server's part in each round, from the first upload to
// erasure. It has no socket, file, lock or clock: [Config] supplies them, so the
// server and the simulation run the same code.
//
// A submission passes through the files in this order:
//
//	client.go   the entry server reads the upload
//	entry.go    the entry packs it into a batch, and puts the roster in the log
//	batches.go  each server fetches the batch
//	answers.go  each checks the item, saves it, and tells the log
//	bucket.go   the log admits it, and each server gets its seeds, if need be by way of repair.go
//	receipts.go the entry passes on the servers' receipts
//	close.go    the round closes, if five servers vouch for it (vouch.go)
//	witness.go  five servers agree on the ledger, and on the audit, before anything is opened
//	steps.go    shares are exchanged, and opened
//	finish.go   the audit, the verdict, the cosignatures
//	texts.go    after the verdict, the texts are opened and the log confirms them
//	publish.go  the record joins the archive
//
// A [Manager] starts and erases the rounds, and is all that a server calls. What a round needs of a
// kind of table is in table.go, and in bodies.go for whole tables. Shares leave only through feed.go, or on
// a request that the table answers. The rules for sealing keys are in keys.go, and those for roots in roots.go.
//
// The code reacts to state, never to events. Each task waits until the ledger or
// the round is in the state it needs, and then does its work. So starting afresh,
// restarting, and jumping ahead to a snapshot are one case.
//
// One lock guards all of a server's rounds (see package task). The methods of Manager take the
// lock. Everything else is called with the lock held, unless its comment says otherwise.
package round

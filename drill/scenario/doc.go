// Package scenario holds tests that name no message of the protocol: faults go in, and the bulletin comes out.
// So they outlast a change to the protocol.
//
// Each runs seven real servers, with the real log, and real clients in one process. Time is virtual and the
// network is in memory, so the period is the usual 30 s, and a busy machine changes no result. The drill's
// readers and checker judge it, with every rule in force. See "Scenarios" in docs/drill.md.
package scenario

// Package live has only tests: those that run the client against seven real servers.
// They wait in real time, while the tests beside the client use a virtual clock.
package live

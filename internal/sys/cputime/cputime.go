// Package cputime tells a process how much of the processors it has used.
package cputime

// Seconds returns this process's CPU time so far, or 0 on a system that is not a Unix.
// It opens no file, because an overloaded process may have none left.
func Seconds() float64 { return used().Seconds() }

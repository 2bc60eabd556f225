// Package cputime tells a process how much of the processors it has used.
package cputime

import "github.com/prometheus/procfs"

// Seconds returns this process's CPU time so far, or 0 on a system without /proc.
func Seconds() float64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat()
	return stat.CPUTime()
}

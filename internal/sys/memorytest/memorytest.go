// Package memorytest lets a test search another process's memory, as someone would who
// has seized the machine.
package memorytest

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
)

// Read returns a process's writable pages, except those that are all zero.
func Read(t *testing.T, pid int) (memory []byte) {
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	file, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		t.Skip("this system does not let a process read its child's memory")
	}
	defer file.Close()
	var page, zero [4096]byte
	for line := range strings.Lines(string(maps)) {
		var from, to int64
		var mode string
		fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode)
		if !strings.HasPrefix(mode, "rw") {
			continue
		}
		for r := bufio.NewReaderSize(io.NewSectionReader(file, from, to-from), 1<<20); ; {
			if _, err := io.ReadFull(r, page[:]); err != nil {
				break
			}
			if page != zero {
				memory = append(memory, page[:]...)
			}
		}
	}
	return memory
}

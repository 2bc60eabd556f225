package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"
)

// profile writes a CPU profile of each minute of this process to a folder. Every process of a
// drill, servers included, does so if LANTERNWALL_PROFILE names a folder.
func profile(dir, part string) {
	for minute := 0; ; minute++ {
		name := fmt.Sprintf("%s-%d-%02d.prof", filepath.Base(part), os.Getpid(), minute)
		file, err := os.Create(filepath.Join(dir, name))
		if err == nil {
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "cannot write a profile:", err)
			return
		}
		time.Sleep(time.Minute)
		pprof.StopCPUProfile()
		file.Close()
	}
}

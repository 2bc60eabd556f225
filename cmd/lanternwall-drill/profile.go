package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"
)

// profile writes a CPU profile of each minute of this process to a folder. The drill's
// parts, its servers too, all do so if LANTERNWALL_PROFILE names one.
func profile(dir, part string) {
	for minute := 0; ; minute++ {
		file, err := os.Create(filepath.Join(dir, fmt.Sprintf("%s-%d-%02d.prof", filepath.Base(part), os.Getpid(), minute)))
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

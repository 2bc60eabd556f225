package localnet

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// A Process is a program that can be started, stopped and started again. On
// Linux it dies with the process that started it. Its methods may be called
// from any goroutine.
type Process struct {
	Path string
	Args []string
	Log  string // the file to which its output is appended

	mu      sync.Mutex
	current *execution // the latest, or nil
}

// An execution is one run of the program, from its start to its exit.
type execution struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error // set before done is closed
}

// Start starts the program, unless it is running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current.running() {
		return nil
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	r := &execution{cmd: exec.Command(p.Path, p.Args...), done: make(chan struct{})}
	// Output goes through a pipe, as it would to a system's journal, so that
	// a program that cannot write files can still say so.
	output := struct{ io.Writer }{log}
	r.cmd.Stdout, r.cmd.Stderr = output, output
	r.cmd.WaitDelay = time.Second
	r.cmd.SysProcAttr = childAttributes()
	started := make(chan error)
	go func() {
		// The kernel ties the child to the thread that forked it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(r.done)
		defer log.Close()
		err := r.cmd.Start()
		started <- err
		if err == nil {
			r.err = r.cmd.Wait()
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", p.Path, err)
	}
	p.current = r
	return nil
}

func (r *execution) running() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.done:
		return false
	default:
		return true
	}
}

func (p *Process) latest() *execution {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current
}

// Running reports whether the program has been started and has not ended.
func (p *Process) Running() bool { return p.latest().running() }

// PID returns the running program's process number, or 0.
func (p *Process) PID() int {
	if r := p.latest(); r.running() {
		return r.cmd.Process.Pid
	}
	return 0
}

// Signal sends a signal to the program, if it is running.
func (p *Process) Signal(s os.Signal) {
	if r := p.latest(); r.running() {
		r.cmd.Process.Signal(s) // fails only if it has just ended
	}
}

// Wait waits for the program to end, and returns its exit error.
func (p *Process) Wait() error {
	r := p.latest()
	if r == nil {
		return nil
	}
	<-r.done
	return r.err
}

// Kill ends the program as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	p.Signal(os.Kill)
	p.Wait()
}

// Stop asks the program to end, and kills it if it has not after ten seconds.
func (p *Process) Stop() {
	r := p.latest()
	if !r.running() {
		return
	}
	if r.cmd.Process.Signal(syscall.SIGTERM) == nil {
		select {
		case <-r.done:
		case <-time.After(10 * time.Second):
		}
	}
	p.Kill()
}

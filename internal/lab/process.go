package lab

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// stopPatience is how long a process gets to stop cleanly.
const stopPatience = 10 * time.Second

// A process is one run of a node. It is nil for a node that has not run, which counts as one that has ended.
type process struct {
	cmd    *exec.Cmd
	doomed atomic.Bool // the lab has told it to end
	reaped atomic.Bool
	ended  chan struct{} // closed once its end has been recorded too
}

// spawn starts cmd with its output appended to a file, and calls after once
// the process has ended.
func spawn(cmd *exec.Cmd, logFile string, after func(*process)) (*process, error) {
	if err := os.MkdirAll(filepath.Dir(logFile), 0o755); err != nil {
		return nil, err
	}
	out, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = out, out, tiedToLab()
	p := &process{cmd: cmd, ended: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel ties a child to the thread that forked it, not to the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		if started <- err; err != nil {
			return
		}
		_ = cmd.Wait() // ProcessState says how it ended
		p.reaped.Store(true)
		after(p)
		close(p.ended)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (p *process) alive() bool { return p != nil && !p.reaped.Load() }

// signal ignores the only possible error, which is that the process has ended.
func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

func (p *process) end(s syscall.Signal) {
	if p.alive() {
		p.doomed.Store(true)
		p.signal(s)
	}
}

// kill returns once the process is gone.
func (p *process) kill() {
	if p == nil {
		return
	}
	p.end(syscall.SIGKILL)
	<-p.ended
}

// stop lets the process end cleanly, even if it is paused, and kills it if it
// does not.
func (p *process) stop() {
	if p == nil {
		return
	}
	p.end(syscall.SIGTERM)
	p.signal(syscall.SIGCONT)
	select {
	case <-p.ended:
	case <-time.After(stopPatience):
		p.kill()
	}
}

// lastWords returns the part of a log that is likeliest to say why its process
// ended: the start of a panic, or else the last lines.
func lastWords(logFile string) string {
	const window, most = 1 << 20, 2000
	f, err := os.Open(logFile)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	_, _ = f.Seek(-window, io.SeekEnd) // a shorter file is read from its start
	text, _ := io.ReadAll(f)
	from := max(bytes.LastIndex(text, []byte("\npanic: ")), bytes.LastIndex(text, []byte("\nfatal error: ")))
	if from < 0 {
		from = max(len(text)-most, 0)
	}
	return fmt.Sprintf("from %s:\n%s", logFile, bytes.TrimSpace(text[from:min(from+most, len(text))]))
}

package cluster

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	shutdownTimeout = 15 * time.Second
	pauseTimeout    = time.Minute
)

var stoppedStatePattern = regexp.MustCompile(`(?m)^State:\s+[TtZX]`)

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped and command.ProcessState is set.
	exited        chan struct{}
	isTerminating atomic.Bool
}

// startProcess runs arguments with its output appended to logFile. It pins the process to cpus, if any.
// Otherwise threadCount is the default of its GOMAXPROCS.
func startProcess(arguments []string, logFile string, cpus []int, threadCount int) (*process, error) {
	output, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	p := &process{command: exec.Command(arguments[0], arguments[1:]...), exited: make(chan struct{})}
	p.command.Stdout, p.command.Stderr = output, output
	p.command.SysProcAttr = NewChildAttributes()
	if len(cpus) > 0 {
		err = startPinned(p.command, cpus)
	} else {
		// The last value of a variable counts.
		p.command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", threadCount)}, os.Environ()...)
		err = p.command.Start()
	}
	if err != nil {
		return nil, err
	}
	go func() {
		defer close(p.exited)
		_ = p.command.Wait() // ProcessState holds the result.
	}()
	return p, nil
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// SignalProcess sends signal to target. On Linux, SIGSTOP has taken effect when it returns: the kernel stops no thread before the one
// that got the signal has run, which a busy machine or a pending fsync delays, and the others keep serving requests until then.
func SignalProcess(target *os.Process, signal syscall.Signal) error {
	if err := target.Signal(signal); err != nil || signal != syscall.SIGSTOP {
		return err
	}
	for start := time.Now(); time.Since(start) < pauseTimeout; time.Sleep(100 * time.Microsecond) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", target.Pid))
		if err != nil || stoppedStatePattern.Match(status) {
			return nil // Without the file, the process has exited or the system is another.
		}
	}
	return fmt.Errorf("pid=%d has not stopped within %v of SIGSTOP", target.Pid, pauseTimeout)
}

// terminate sends signal and waits for the exit. It sends SIGKILL after shutdownTimeout.
func (p *process) terminate(signal syscall.Signal) error {
	p.isTerminating.Store(true)
	// Signaling fails only for a process that has already exited.
	_ = p.command.Process.Signal(signal)
	_ = p.command.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
		return nil
	case <-time.After(shutdownTimeout):
		_ = p.command.Process.Kill()
		<-p.exited
		return fmt.Errorf("no exit within %v of signal %q; sent SIGKILL", shutdownTimeout, signal)
	}
}

// ReadLogTail returns the last lineCount lines of the node's log, or the reason why it cannot.
func (n Node) ReadLogTail(lineCount int) string {
	const maximumSize = 64 << 10
	file, err := os.Open(n.LogFile)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-maximumSize, io.SeekEnd) // A shorter file is read from its start.
	content, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

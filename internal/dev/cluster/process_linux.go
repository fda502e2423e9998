package cluster

import (
	"errors"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// NewChildAttributes returns the attributes of a child that is killed when its parent exits. It has
// its own process group, so that a terminal's SIGINT reaches only the parent, which stops it in order.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func listAvailableCPUs() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// startPinned starts command on cpus. A child inherits the affinity of the thread that forks it. That
// thread is restored instead of ended, because its end would send the parent-death signal to every
// child that it has ever forked.
func startPinned(command *exec.Cmd, cpus []int) error {
	var original, pinned unix.CPUSet
	for _, cpu := range cpus {
		pinned.Set(cpu)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.SchedGetaffinity(0, &original); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, &pinned); err != nil {
		return err
	}
	return errors.Join(command.Start(), unix.SchedSetaffinity(0, &original))
}

//go:build !linux

package cluster

import (
	"errors"
	"os/exec"
	"syscall"
)

var errPinningUnsupported = errors.New("pinning nodes to cores requires Linux")

// NewChildAttributes returns the attributes of a child with its own process group, so that a
// terminal's SIGINT reaches only the parent, which stops it in order.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}

func listAvailableCPUs() ([]int, error) { return nil, errPinningUnsupported }

func startPinned(*exec.Cmd, []int) error { return errPinningUnsupported }

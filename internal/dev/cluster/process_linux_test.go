package cluster

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestExitOfAPinnedProcessKillsNoOtherChild(t *testing.T) {
	cpus, err := listAvailableCPUs()
	require.NoError(t, err)
	logFile := filepath.Join(t.TempDir(), "log")
	// The runtime picks the threads, so several rounds are needed for the two kinds of children to share one.
	var others []*exec.Cmd
	for range 20 {
		other := exec.Command("sleep", "600")
		other.SysProcAttr = NewChildAttributes()
		require.NoError(t, other.Start())
		others = append(others, other)

		pinned, err := startProcess([]string{"sleep", "600"}, logFile, cpus[:1], 1)
		require.NoError(t, err)
		for pid, expectedCount := range map[int]int{pinned.command.Process.Pid: 1, other.Process.Pid: len(cpus)} {
			var affinity unix.CPUSet
			require.NoError(t, unix.SchedGetaffinity(pid, &affinity))
			require.Equal(t, expectedCount, affinity.Count())
		}
		_ = pinned.terminate(syscall.SIGKILL) // It reports the signal.
	}
	for _, other := range others {
		require.NoError(t, other.Process.Signal(syscall.SIGTERM))
		require.EqualError(t, other.Wait(), "signal: terminated")
	}
}

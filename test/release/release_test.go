// Package release_test follows the README outside the checkout: in a clone and in the release archive.
package release_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func runScript(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", append([]string{"-ec", script, "sh"}, arguments...)...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
	return string(output)
}

// followQuickStart starts a network with devScript and runs the README's commands and the benchmark on it.
func followQuickStart(t *testing.T, directory, devScript, quickStartScript string) {
	dev := exec.Command("sh", "-c", "exec "+devScript)
	dev.Dir, dev.SysProcAttr = directory, cluster.NewChildAttributes()
	dev.Env = append(os.Environ(), fmt.Sprintf("DEV_FLAGS=--base-port %d", clustertest.ReservePorts(t, 100)))
	require.NoError(t, dev.Start())
	defer func() {
		require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
		_ = dev.Wait() // make reports the signal as a failure
	}()
	clustertest.WaitUntil(t, func() error {
		_, err := cluster.LoadManifest(filepath.Join(directory, ".dev"))
		return err
	})
	require.Contains(t, runScript(t, directory, quickStartScript), "committed")
	clustertest.WaitUntil(t, func() error {
		if actual := runScript(t, directory, `bin/vinterdb sql --node party2 -e "SELECT product FROM prices"`); actual != "birch\n" {
			return fmt.Errorf("party2 reads %q", actual)
		}
		return nil
	})
	runScript(t, directory, "bin/vinterdb bench --duration 1s --warmup 0s --rows 1000 --accounts 1000")
}

func TestQuickStartOutsideTheCheckout(t *testing.T) {
	root, directory := clustertest.FindModuleRoot(t), t.TempDir()
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		t.Skip("the source tree is not a git repository")
	}
	clone, unpacked := filepath.Join(directory, "clone"), t.TempDir()
	runScript(t, directory, `git clone --quiet "file://$1" clone; make -C clone build dist`, root)
	runScript(t, unpacked, `tar -xzf "$1"/dist/*.tar.gz --strip-components 1`, clone)
	readme, err := os.ReadFile(filepath.Join(clone, "README.md"))
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(readme), 2)
	require.Len(t, blocks, 2)

	t.Run("clone", func(t *testing.T) { followQuickStart(t, clone, blocks[0][1], blocks[1][1]) })
	t.Run("archive", func(t *testing.T) { followQuickStart(t, unpacked, "bin/vinterdb dev $DEV_FLAGS", blocks[1][1]) })
}

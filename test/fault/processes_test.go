package fault

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
)

// processBackend implements Backend with real processes and a proxy on every link.
type processBackend struct {
	*clustertest.Cluster
	*cluster.Network
	t          *testing.T
	handleExit func(cluster.Node, string)
	// activationArguments submit the proposal for the latest format version. They are nil once that has begun.
	activationArguments []string
	// manifest, if set, replaces that of all planned nodes.
	manifest atomic.Pointer[cluster.Manifest]
	// binaries holds, by node name, the executables that replace the current code.
	binaries sync.Map
}

func newProcessBackend(t *testing.T, options cluster.Options) *processBackend {
	backend := &processBackend{t: t}
	options.OnUnexpectedExit = func(member cluster.Node, state *os.ProcessState) { backend.handleExit(member, state.String()) }
	backend.Cluster = clustertest.Open(t, options)
	backend.Network = backend.Cluster.Network
	return backend
}

func (s *Session) getProcesses() *processBackend { return s.Network.Backend.(*processBackend) }

func (b *processBackend) GetManifest() *cluster.Manifest {
	return cmp.Or(b.manifest.Load(), &b.Manifest)
}

func (b *processBackend) SetExitHandler(handle func(cluster.Node, string)) { b.handleExit = handle }

func (b *processBackend) StartNode(name string) error {
	member, err := b.FindNode(name)
	if binary, isReplaced := b.binaries.Load(name); isReplaced && err == nil {
		return b.Cluster.StartNode(name, append([]string{binary.(string)}, member.Command[1:]...)...)
	}
	return b.Cluster.StartNode(name)
}

func (*processBackend) GetDisk(string) vfs.FS { return vfs.Default }

// Reboot deletes a log node's only evidence that its disk is current. Unsynced writes survive.
func (b *processBackend) Reboot(name string) error {
	for _, logNode := range b.Genesis.LogNodes {
		if logNode.Name != name {
			continue
		}
		if err := os.Remove(fmt.Sprintf("/dev/shm/vinterdb-%d/%s-%d.mark", os.Getuid(), b.Genesis.NetworkID(), logNode.ID)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (b *processBackend) SetClockOffset(name string, offset time.Duration) error {
	return os.WriteFile(b.GetNode(name).DataDirectory+".clock-offset", []byte(offset.String()), 0o600)
}

func (b *processBackend) AuditTable(verifier cluster.Node, table string, height proof.Height, outputDirectory string) error {
	for _, arguments := range [][]string{{"export", "--output", outputDirectory}, {"prove", "--output", outputDirectory + ".absence.json", "--key=-1"}} {
		result := clustertest.RunCommand(b.t, "vinterdb-audit", append(arguments, "--genesis", b.GenesisFile,
			"--url", verifier.HTTPURL, "--token", verifier.Token, "--table", table, "--height", fmt.Sprint(height))...)
		if result.ExitCode != 0 {
			return fmt.Errorf("%s: %s", arguments[0], result.Stderr)
		}
	}
	return nil
}

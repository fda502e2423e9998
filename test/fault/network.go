package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

// roleReadOnly, in a manifest, keeps a read-only node out of the replica nodes, all of which must commit.
const roleReadOnly proof.Role = "read-only replica"

// Backend runs the nodes of one network, as processes or in a simulation. Methods without a comment behave like
// those of cluster.Cluster and cluster.Network.
type Backend interface {
	// GetManifest returns the current nodes. The result never changes.
	GetManifest() *cluster.Manifest
	// SetExitHandler precedes the first start. handle receives each node that ends by itself.
	SetExitHandler(handle func(member cluster.Node, cause string))
	StartNode(name string) error
	IsRunning(name string) bool
	SignalNodes(signal syscall.Signal, names ...string) error
	TerminateNodes(signal syscall.Signal, names ...string) error
	// Reboot discards what a stopped node's machine holds in memory.
	Reboot(name string) error
	// GetDisk returns the file system with the data directory of a stopped node.
	GetDisk(name string) vfs.FS
	SetClockOffset(name string, offset time.Duration) error

	PartitionOneWay(sources, destinations []string)
	Heal()
	SetRoundTrip(left, right []string, roundTrip time.Duration)

	// AuditTable has an auditor export table at height from verifier to outputDirectory, and prove the key -1 absent.
	AuditTable(verifier cluster.Node, table string, height proof.Height, outputDirectory string) error
}

// Network is a Backend with methods that fail the test on an error.
type Network struct {
	Backend
	t *testing.T
	// catchUpTimeout limits the waits for a status, and the statements of Dial's connections.
	catchUpTimeout time.Duration
}

// ListAllNodes returns the nodes of every role. The caller owns the slice.
func (n Network) ListAllNodes() []cluster.Node { return slices.Clone(n.GetManifest().Nodes) }

// ListNodes returns the nodes of one role.
func (n Network) ListNodes(role proof.Role) []cluster.Node { return n.GetManifest().ListNodes(role) }

// listReadingNodes returns the replica nodes, and then the read-only ones.
func (n Network) listReadingNodes() []cluster.Node {
	return append(n.ListNodes(proof.RoleReplica), n.ListNodes(roleReadOnly)...)
}

// ListParties returns the names of the parties.
func (n Network) ListParties() (names []string) {
	for _, verifier := range n.ListNodes(proof.RoleVerifier) {
		names = append(names, verifier.Party)
	}
	return names
}

// ListOtherNames returns the names of all nodes except the given ones.
func (n Network) ListOtherNames(names ...string) []string {
	return slices.DeleteFunc(cluster.ListNames(n.ListAllNodes()), func(name string) bool { return slices.Contains(names, name) })
}

// GetNode returns the node called name.
func (n Network) GetNode(name string) cluster.Node {
	n.t.Helper()
	member, err := n.GetManifest().FindNode(name)
	require.NoError(n.t, err)
	return member
}

// KillNodes returns when the nodes have ended.
func (n Network) KillNodes(names ...string) {
	n.t.Helper()
	require.NoError(n.t, n.TerminateNodes(syscall.SIGKILL, names...))
}

// StartAll starts every node that is not running, and waits until all are ready. The wait has one timeout.
func (n Network) StartAll() {
	n.t.Helper()
	pending := n.ListAllNodes()
	for _, member := range pending {
		if !n.IsRunning(member.Name) {
			require.NoError(n.t, n.StartNode(member.Name))
		}
	}
	ctx, cancel := context.WithTimeout(n.t.Context(), n.catchUpTimeout)
	defer cancel()
	require.NoError(n.t, cluster.WaitUntil(ctx, func() error {
		for _, member := range n.GetManifest().Nodes {
			require.True(n.t, n.IsRunning(member.Name), "%s has ended; see %s", member.Name, member.LogFile)
		}
		for ; len(pending) > 0; pending = pending[1:] {
			if err := pending[0].CheckStatus(n.t.Context(), func(status httpapi.Status) bool { return status.Ready }); err != nil {
				return fmt.Errorf("not ready: %w; see %s", err, pending[0].LogFile)
			}
		}
		return nil
	}))
}

// WaitForStatus waits until the node's status satisfies isExpected, and returns that status.
func (n Network) WaitForStatus(name string, isExpected func(httpapi.Status) bool) (last httpapi.Status) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), n.catchUpTimeout)
	defer cancel()
	require.NoError(n.t, n.GetNode(name).WaitForStatus(ctx, func(status httpapi.Status) bool {
		last = status
		return isExpected(status)
	}))
	return last
}

// Dial returns a connection to a replica node, closed when the test ends.
func (n Network) Dial(name string) *sqlclient.Conn {
	n.t.Helper()
	replica := n.GetNode(name)
	conn, err := sqlclient.Dial(n.t.Context(), replica.DSN, sqlclient.Options{Timeout: n.catchUpTimeout, Sockets: replica.Sockets})
	require.NoError(n.t, err)
	n.t.Cleanup(conn.Close)
	return conn
}

// EraseDisk removes the data directory of a stopped node.
func (n Network) EraseDisk(name string) {
	n.t.Helper()
	require.NoError(n.t, n.GetDisk(name).RemoveAll(n.GetNode(name).DataDirectory))
}

const backupSuffix = ".old"

// BackUpDisk copies the data directory of a stopped node, for later faults with an old disk.
func (n Network) BackUpDisk(name string) {
	n.t.Helper()
	directory := n.GetNode(name).DataDirectory
	require.NoError(n.t, replaceDirectory(n.GetDisk(name), directory+backupSuffix, directory))
}

func (n Network) restoreDisk(name string) {
	n.t.Helper()
	directory := n.GetNode(name).DataDirectory
	require.NoError(n.t, replaceDirectory(n.GetDisk(name), directory, directory+backupSuffix))
}

// replaceDirectory leaves no destination if source does not exist.
func replaceDirectory(disk vfs.FS, destination, source string) error {
	removeErr := disk.RemoveAll(destination)
	_, copyErr := vfs.Clone(disk, disk, source, destination)
	return errors.Join(removeErr, copyErr)
}

// listNonEmptyFiles returns the files at or below path, in lexical order.
func listNonEmptyFiles(disk vfs.FS, path string) (paths []string) {
	if info, err := disk.Stat(path); err == nil && !info.IsDir() && info.Size() > 0 {
		return []string{path}
	}
	names, _ := disk.List(path) // It fails for an empty file and a missing path.
	slices.Sort(names)
	for _, name := range names {
		paths = append(paths, listNonEmptyFiles(disk, disk.PathJoin(path, name))...)
	}
	return paths
}

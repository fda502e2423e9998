package membership_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
)

func TestRepeatedRotationRestartsANodeThatStillRunsWithItsRetiredKey(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm"}, []string{"log1"})
	config, proxiedPath := c.loadConfig(firstReplica), c.getPath("farm", "proxied.toml")
	readOnlyMux := http.NewServeMux()
	readOnlyMux.Handle("GET /", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: config.HTTP.Listen}))
	proxy := httptest.NewServer(readOnlyMux)
	defer proxy.Close()
	config.HTTP.Listen = proxy.Listener.Addr().String()
	require.NoError(t, nodeconfig.Write(proxiedPath, config))
	c.requireRefusal("must be restarted", "key", "rotate", "--config", proxiedPath, "--admin-key", c.getPath("farm", governance.AdminKeyFileName))

	rotatedKey := c.readFile(config.KeyFile)
	c.runAsAdmin(firstReplica, "key", "rotate")
	require.Equal(t, rotatedKey, c.readFile(config.KeyFile))
	c.insertEvent(firstReplica, 1)
}

func TestNodeStartsWithAMembershipFileFromBeforeItsRotation(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm"}, []string{"log1"})
	earlierMembership := c.run("proposal", "history", "--json", "--config", c.getConfigPath(firstReplica))
	c.runAsAdmin(firstReplica, "key", "rotate")
	c.stopNodes(syscall.SIGTERM, firstReplica)
	config := c.loadConfig(firstReplica)
	c.writeFile(config.GetMembershipPath(), earlierMembership)
	c.startNodes(firstReplica)
	c.insertEvent(firstReplica, 1)
}

func TestNodeStartsAfterAnInterruptedRotation(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm"}, []string{"log1"})
	// The rotation reads this path only after the ledger has recorded the new key.
	obstacle := c.loadConfig(firstReplica).KeyFile + nodeconfig.PreviousKeySuffix
	require.NoError(t, os.Mkdir(obstacle, 0o700))
	c.requireRefusal(obstacle, "key", "rotate", "--config", c.getConfigPath(firstReplica), "--admin-key", c.getPath("farm", governance.AdminKeyFileName))
	c.stopNodes(syscall.SIGKILL, firstReplica)
	c.loadIdentity(firstReplica)
	c.startProcesses(firstReplica)
	c.waitForStatus(firstReplica, func(httpapi.Status) bool { return true })

	require.NoError(t, os.Remove(obstacle))
	c.runAsAdmin(firstReplica, "key", "rotate")
	c.insertEvent(firstReplica, 1)
}

// Without its membership file and data, the node knows only the genesis file, in which the key is valid and the log is the replaced one.
func TestErasedNodeWithAKeyThatWasRetiredAfterARecoveryIsRefused(t *testing.T) {
	t.Parallel()
	const erased = "farm-replica2"
	parties := []string{"farm", "mill"}
	c := foundConsortium(t, parties, []string{"log1"})
	names := []string{firstReplica, erased, "farm-verifier", "mill-replica1", "mill-verifier"}
	c.insertEvent(firstReplica, 1, names...)
	c.stopNodes(syscall.SIGTERM, "log1")
	c.recoverLog("new1", "farm-verifier", c.approveRecoveryWithoutLog("farm-verifier", parties, "new1"), "mill-verifier")
	c.waitForEpoch(2, names...)
	config := c.loadConfig(erased)
	retiredKey := c.readFile(config.KeyFile)
	c.runAsAdmin(erased, "key", "rotate")
	currentKey, currentMembership := c.readFile(config.KeyFile), c.readFile(config.GetMembershipPath())
	c.requireHealthy(c.insertEvent(firstReplica, 2, names...).Height - 1)

	c.stopNodes(syscall.SIGTERM, erased)
	c.writeFile(config.KeyFile, retiredKey)
	require.NoError(t, errors.Join(os.Remove(config.GetMembershipPath()), os.RemoveAll(config.DataDirectory)))
	c.startProcesses(erased)
	clustertest.WaitUntil(t, func() error {
		if log := c.readFile(c.getPath(erased, erased+".log")); !strings.Contains(log, "is retired") {
			return fmt.Errorf("%s has not reported a refusal: %s", erased, log)
		}
		return nil
	})
	c.insertEvent(firstReplica, 3, "farm-verifier", "mill-replica1")
	var status httpapi.Status
	if apiclient.CallOwnNode(t.Context(), config, http.MethodGet, "/v1/status", nil, &status) == nil { // Otherwise it has exited.
		require.False(t, status.Ready)
		require.Zero(t, status.Height)
	}
	_ = c.processes[erased].command.Process.Signal(syscall.SIGTERM)
	<-c.processes[erased].exited

	c.writeFile(config.KeyFile, currentKey)
	c.writeFile(config.GetMembershipPath(), currentMembership)
	c.startNodes(erased)
	c.requireHealthy(c.insertEvent(firstReplica, 4, erased).Height - 1)
	c.requireCurrentEvents("1,2,3,4", erased)
}

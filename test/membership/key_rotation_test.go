package membership_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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

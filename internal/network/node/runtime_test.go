package node_test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

const operatorToken = "operator-test-token"

func writeLogNodeFiles(t *testing.T) (configPath, httpAddress string) {
	directory := t.TempDir()
	privateKey, err := node.GenerateKeyFile(filepath.Join(directory, "node.key"))
	require.NoError(t, err)
	genesis := prooftest.NewGenesis(1, 1, 1)
	genesis.LogNodes[0].PublicKey = proof.PublicKey(privateKey.Public().(ed25519.PublicKey))
	content, err := json.Marshal(genesis)
	require.NoError(t, err)
	writeFile(t, directory, "genesis.json", string(content))
	writeFile(t, directory, "token", operatorToken)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	httpAddress = listener.Addr().String()
	return writeFile(t, directory, "node.toml", strings.Replace(validConfig, "127.0.0.1:1", httpAddress, 1)), httpAddress
}

func TestEndpointsRequireTheirScope(t *testing.T) {
	configPath, httpAddress := writeLogNodeFiles(t)
	err := node.Run(t.Context(), configPath, io.Discard, proof.RoleLog, func(ctx context.Context, runtime *node.Runtime) error {
		runtime.SetTokenAuthenticator(func(token string) (node.Grant, bool) {
			return node.Grant{Scopes: []node.Scope{node.ScopeStatus}}, token == "status-token"
		})
		for _, testCase := range []struct {
			path, token string
			expected    int
		}{
			{"/healthz", "", http.StatusOK},
			{"/metrics", "", http.StatusOK},
			{"/readyz", "", http.StatusServiceUnavailable},
			{"/v1/status", "", http.StatusUnauthorized},
			{"/v1/status", "wrong-token", http.StatusUnauthorized},
			{"/v1/status", "status-token", http.StatusOK},
			{"/v1/alarms/unknown/evidence", "status-token", http.StatusNotFound},
			{"/debug/pprof/heap", "status-token", http.StatusForbidden},
			{"/debug/pprof/heap", operatorToken, http.StatusOK},
		} {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+httpAddress+testCase.path, nil)
			if err != nil {
				return err
			}
			request.Header.Set("Authorization", "Bearer "+testCase.token)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			response.Body.Close()
			assert.Equal(t, testCase.expected, response.StatusCode, "%+v", testCase)
		}
		return nil
	})
	require.NoError(t, err)
}

func TestRunRestartsTheRoleAndChecksIt(t *testing.T) {
	configPath, _ := writeLogNodeFiles(t)
	results := []error{node.ErrRestart, io.ErrShortWrite}
	runRole := func(context.Context, *node.Runtime) (err error) {
		err, results = results[0], results[1:]
		return err
	}
	require.ErrorIs(t, node.Run(t.Context(), configPath, io.Discard, proof.RoleLog, runRole), io.ErrShortWrite)
	require.ErrorContains(t, node.Run(t.Context(), configPath, io.Discard, proof.RoleReplica, runRole), "role log, expected replica")
}

func TestAlarmsAreDeduplicatedAndSurvivePowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	reopenStore := func() *node.AlarmStore {
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		store, err := node.OpenAlarmStore(fileSystem, "alarms", slog.New(slog.DiscardHandler), time.Now)
		require.NoError(t, err)
		return store
	}
	alarm := node.Alarm{Kind: node.AlarmFork, Subject: "log", Height: 5}
	require.NoError(t, reopenStore().Raise(alarm, []byte(`{"first":true}`)))
	require.NoError(t, reopenStore().Raise(alarm, []byte(`{"first":false}`)))
	store := reopenStore()
	require.Len(t, store.ListActive(), 1)
	id := store.ListActive()[0].ID
	evidence, err := store.ReadEvidence(id)
	require.NoError(t, err)
	require.JSONEq(t, `{"first":true}`, string(evidence))

	require.NoError(t, store.Acknowledge(id))
	require.NoError(t, reopenStore().Raise(alarm, nil))
	require.Empty(t, reopenStore().ListActive())
	alarm.Height++
	require.NoError(t, reopenStore().Raise(alarm, nil))
	require.Len(t, reopenStore().ListActive(), 1)
}

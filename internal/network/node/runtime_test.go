package node_test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

const operatorToken = "operator-test-token"

func writeLogNodeFiles(t *testing.T) (configPath, httpAddress string) {
	directory := t.TempDir()
	privateKey, err := secretfile.GenerateKey(filepath.Join(directory, "node.key"))
	require.NoError(t, err)
	genesis := prooftest.NewGenesis(1, 1, 1)
	genesis.LogNodes[0].PublicKey = proof.PublicKey(privateKey.Public().(ed25519.PublicKey))
	content, err := json.Marshal(genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "genesis.json"), content, 0o600))
	require.NoError(t, secretfile.Create(filepath.Join(directory, "token"), []byte(operatorToken)))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	httpAddress = listener.Addr().String()
	configPath = filepath.Join(directory, "node.toml")
	require.NoError(t, nodeconfig.Write(configPath, nodeconfig.Config{
		GenesisFile: "genesis.json", KeyFile: "node.key", DataDirectory: "data", PeerListen: "127.0.0.1:0",
		HTTP: nodeconfig.HTTPConfig{Listen: httpAddress, TokenFile: "token"},
	}))
	return configPath, httpAddress
}

func TestEndpointsRequireTheirScope(t *testing.T) {
	configPath, httpAddress := writeLogNodeFiles(t)
	err := node.Run(t.Context(), configPath, io.Discard, proof.RoleLog, func(ctx context.Context, runtime *node.Runtime) error {
		runtime.SetTokenAuthenticator(func(token string) (httpapi.Grant, error) {
			if token != "status-token" {
				return httpapi.Grant{}, httpapi.ErrInvalidToken
			}
			return httpapi.Grant{Scopes: []httpapi.Scope{httpapi.ScopeStatus}}, nil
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

// Replay returns such an error if it is reading an evicted row when the node stops or restarts.
func TestInterruptedArchiveReadFailsNeitherARestartNorAShutdown(t *testing.T) {
	configPath, _ := writeLogNodeFiles(t)
	ctx, stopNode := context.WithCancel(t.Context())
	defer stopNode()
	readErr, startCount := fmt.Errorf("apply batch: %w", archive.ErrUnavailable), 0
	require.NoError(t, node.Run(ctx, configPath, io.Discard, proof.RoleLog, func(ctx context.Context, runtime *node.Runtime) error {
		if startCount++; startCount > 1 {
			stopNode()
		} else if err := requestRestart(t.Context(), runtime); err != nil {
			return err
		}
		<-ctx.Done()
		return readErr
	}))
	require.Equal(t, 2, startCount)
	require.ErrorIs(t, node.Run(t.Context(), configPath, io.Discard, proof.RoleLog, func(context.Context, *node.Runtime) error { return readErr }), readErr)
}

func requestRestart(ctx context.Context, runtime *node.Runtime) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+runtime.Config.HTTP.Listen+"/v1/restart", nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+operatorToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

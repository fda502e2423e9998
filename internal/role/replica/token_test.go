package replica_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/party/token"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/role/replica"
	"github.com/vinterhall/vinterdb/internal/role/replica/replicatest"
	"github.com/vinterhall/vinterdb/proof"
)

// tokenClient calls the HTTP API of one replica node, across its restarts.
type tokenClient struct {
	t                      *testing.T
	address, operatorToken string
}

func newTokenClient(t *testing.T, started *replicatest.Replica) tokenClient {
	operatorToken, err := secretfile.LoadSecret(started.Config.HTTP.TokenFile)
	require.NoError(t, err)
	return tokenClient{t, started.Config.HTTP.Listen, operatorToken}
}

// sendRequest repeats the request until the node answers with a status other than skippedStatus. The body stays open until the test ends.
func (client tokenClient) sendRequest(method, path, bearerToken, content string, skippedStatus int) (status int, body io.Reader) {
	ctx, cancel := context.WithTimeout(client.t.Context(), clustertest.Timeout)
	client.t.Cleanup(cancel)
	clustertest.WaitUntil(client.t, func() error {
		request, err := http.NewRequestWithContext(ctx, method, "http://"+client.address+path, strings.NewReader(content))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+bearerToken)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		client.t.Cleanup(func() { response.Body.Close() })
		if status, body = response.StatusCode, response.Body; status == skippedStatus {
			return fmt.Errorf("status=%d", status)
		}
		return nil
	})
	return status, body
}

func (client tokenClient) issueToken(name string) string {
	content := fmt.Sprintf(`{"name": %q, "scopes": ["feed", "status"], "expires_at": %q}`, name, time.Now().Add(time.Hour).Format(time.RFC3339))
	status, body := client.sendRequest(http.MethodPost, token.Path, client.operatorToken, content, http.StatusServiceUnavailable)
	require.Equal(client.t, http.StatusOK, status)
	var issued token.Issued
	require.NoError(client.t, json.NewDecoder(body).Decode(&issued))
	return issued.Token
}

func (client tokenClient) revokeToken(name string) {
	status, _ := client.sendRequest(http.MethodDelete, token.Path+"/"+name, client.operatorToken, "", http.StatusServiceUnavailable)
	require.Equal(client.t, http.StatusOK, status)
}

func TestRevocationEndsAnOpenFeed(t *testing.T) {
	started := replicatest.NewNetwork(t, 1, 1).StartReplica("party1-replica1", vfs.NewMem())
	started.ExecuteStatements("CREATE TABLE notes (note VARCHAR(20) PRIMARY KEY)")
	client := newTokenClient(t, started)
	status, feed := client.sendRequest(http.MethodGet, "/v1/feed?table=trade.notes&cursor=now", client.issueToken("consumer"), "", http.StatusServiceUnavailable)
	require.Equal(t, http.StatusOK, status)
	client.revokeToken("consumer")
	started.ExecuteStatements("INSERT INTO notes VALUES ('after revocation')")
	var err error
	for decoder := json.NewDecoder(feed); err == nil; {
		var event json.RawMessage
		err = decoder.Decode(&event)
		require.NotContains(t, string(event), "after revocation")
	}
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestLaggingVerifierDoesNotAnswerFromTheOldRecordOfAToken(t *testing.T) {
	network := replicatest.NewNetwork(t, 1, 1)
	var isPaused atomic.Bool
	paused, resumed := make(chan struct{}), make(chan struct{})
	lagging := network.StartNode("party1-verifier", proof.RoleVerifier, vfs.NewMem(), func(ctx context.Context, runtime *node.Runtime) error {
		opened, err := partynode.Open(ctx, runtime, partynode.Options{})
		if err != nil {
			return err
		}
		runtime.SetStatusSource(opened.GetStatus)
		err = opened.Run(ctx, func(*proof.Batch, *replay.Result) error {
			if isPaused.CompareAndSwap(true, false) {
				close(paused)
				select {
				case <-resumed:
				case <-ctx.Done():
				}
			}
			return nil
		})
		return errors.Join(err, opened.Close(ctx))
	})
	started := network.StartReplica("party1-replica1", vfs.NewMem())
	client := newTokenClient(t, started)
	requireStatus := func(expected int, bearerToken string) {
		t.Helper()
		response := httptest.NewRecorder()
		if _, err := lagging.Current.Load().Authenticate(bearerToken); err != nil {
			httpapi.WriteAuthenticationError(response, err)
		}
		require.Equal(t, expected, response.Code)
	}
	revokedToken, unchangedToken := client.issueToken("revoked"), client.issueToken("unchanged")
	waitForVerifier := func() {
		height := started.Current.Load().GetStatus().Height
		network.WaitForStatus(lagging, func(status httpapi.Status) bool { return status.Ready && status.Height >= height })
	}
	waitForVerifier()
	isPaused.Store(true)
	started.ExecuteStatements("CREATE TABLE notes (amount INT)")
	<-paused
	// Replay may publish a few batches ahead of the hook.
	clustertest.WaitUntil(t, func() error {
		started.ExecuteStatements("INSERT INTO notes VALUES (1)")
		if lag := started.Current.Load().GetStatus().Height - lagging.Current.Load().GetStatus().Height; lag < 20 {
			return fmt.Errorf("lag=%d batches", lag)
		}
		return nil
	})

	client.revokeToken("revoked")
	newToken := client.issueToken("new")
	requireStatus(http.StatusServiceUnavailable, revokedToken)
	requireStatus(http.StatusServiceUnavailable, newToken)
	requireStatus(http.StatusOK, unchangedToken)
	close(resumed)
	waitForVerifier()
	requireStatus(http.StatusUnauthorized, revokedToken)
	requireStatus(http.StatusOK, newToken)
}

func TestRestoredNodeAcceptsNoTokenUntilItHasCaughtUp(t *testing.T) {
	const name = "party1-replica1"
	network, disk, restoredDisk := replicatest.NewNetwork(t, 1, 1), vfs.NewMem(), vfs.NewMem()
	started := network.StartReplica(name, disk)
	client := newTokenClient(t, started)
	revokedToken, validToken := client.issueToken("revoked"), client.issueToken("valid")
	requireStatus := func(expected int, bearerToken string, skippedStatus int) {
		t.Helper()
		status, _ := client.sendRequest(http.MethodGet, "/v1/status", bearerToken, "", skippedStatus)
		require.Equal(t, expected, status)
	}
	started.Stop()
	for _, directory := range []string{partynode.LedgerDirectoryName, partynode.StateDirectoryName} {
		_, err := vfs.Clone(disk, restoredDisk, started.GetDataPath(directory), started.GetDataPath(directory))
		require.NoError(t, err)
	}
	started = network.StartReplica(name, disk)
	client.revokeToken("revoked")
	started.Stop()
	network.LogNode.Stop()

	cutOff := network.StartNode(name, proof.RoleReplica, disk, replica.Run)
	requireStatus(http.StatusOK, validToken, http.StatusServiceUnavailable)
	cutOff.Stop()

	network.StartNode(name, proof.RoleReplica, restoredDisk, replica.Run)
	status, _ := client.sendRequest(http.MethodGet, "/v1/membership", client.operatorToken, "", http.StatusServiceUnavailable)
	require.Equal(t, http.StatusOK, status, "the stores are open")
	requireStatus(http.StatusServiceUnavailable, revokedToken, 0)
	network.StartLogNode()
	requireStatus(http.StatusUnauthorized, revokedToken, http.StatusServiceUnavailable)
	requireStatus(http.StatusOK, validToken, 0)
}

func TestStaleNodeDoesNotRejectTokenThatItHasMissed(t *testing.T) {
	const name = "party1-replica2"
	network, disk := replicatest.NewNetwork(t, 1, 2), vfs.NewMem()
	sibling, started := network.StartReplica("party1-replica1", vfs.NewMem()), network.StartReplica(name, disk)
	client := newTokenClient(t, started)
	knownToken := client.issueToken("known")
	started.Stop()
	missedToken := newTokenClient(t, sibling).issueToken("missed")
	sibling.Stop()
	network.LogNode.Stop()
	getStatus := func(bearerToken string, skippedStatus int) int {
		status, _ := client.sendRequest(http.MethodGet, "/v1/status", bearerToken, "", skippedStatus)
		return status
	}

	network.StartNode(name, proof.RoleReplica, disk, replica.Run)
	require.Equal(t, http.StatusOK, getStatus(knownToken, http.StatusServiceUnavailable))
	require.Equal(t, http.StatusServiceUnavailable, getStatus(missedToken, 0))
	network.StartLogNode()
	require.Equal(t, http.StatusOK, getStatus(missedToken, http.StatusServiceUnavailable))
	require.Equal(t, http.StatusUnauthorized, getStatus("unknown", http.StatusServiceUnavailable))
}

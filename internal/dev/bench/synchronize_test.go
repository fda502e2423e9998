package bench

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

func TestOnlyTheFullSynchronizationWaitsForALaggingNode(t *testing.T) {
	var manifest cluster.Manifest
	for _, name := range []string{"first", "lagging", "last"} {
		status := httpapi.Status{Ready: true, Height: 9}
		if name == "lagging" {
			status.Height--
		}
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(response).Encode(status) }))
		t.Cleanup(server.Close)
		manifest.Nodes = append(manifest.Nodes, cluster.Node{Name: name, Role: proof.RoleReplica, Party: "party1", HTTPURL: server.URL, DSN: name})
	}
	benchmark := &Benchmark{target: NewClusterTarget(&manifest)}
	dsns, err := benchmark.synchronizeMajority(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"first", "last"}, dsns)

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = benchmark.synchronizeReplicas(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

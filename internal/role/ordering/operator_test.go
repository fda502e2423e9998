package ordering

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/proof"
)

func TestResumeIsRefusedUnlessThePartiesConfirmTheLog(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 3)
	parties := []*testParty{network.connectParty("party1-replica1"), network.connectParty("party2-replica1")}
	restartFirstTwo := func(editDisk func()) {
		for _, name := range network.logNames {
			require.NoError(t, network.stopNode(name))
			network.discardMark(name)
		}
		editDisk()
		network.startNodes(vfs.Default, "log1", "log2")
		network.waitForStatus("log2", func(status httpapi.Status) bool { return strings.HasSuffix(status.Detail, "no answer from log3") })
	}
	first, _ := network.loadConfig("log1")
	second, _ := network.loadConfig("log2")
	oldDisk, currentDisk := filepath.Join(t.TempDir(), "old"), first.DataDirectory+".current"
	require.NoError(t, errors.Join(network.stopNode("log1"), network.stopNode("log2"), os.CopyFS(oldDisk, os.DirFS(first.DataDirectory))))
	network.startNodes(vfs.Default, "log1")
	for _, party := range parties {
		party.commit()
	}
	restartFirstTwo(func() {
		require.NoError(t, errors.Join(os.Rename(first.DataDirectory, currentDisk), os.Rename(oldDisk, first.DataDirectory)))
	})

	request := ResumeRequest{Without: []string{"log3"}}
	require.ErrorContains(t, RequestResume(t.Context(), second, request), "0 parties confirmed")
	for _, party := range parties {
		listener, err := net.Listen("tcp", party.Self.Address)
		require.NoError(t, err)
		relay.NewServer(relay.ServerConfig{Endpoint: party.endpoint, Store: party.store, Logger: network.newLogger()})
		var serving sync.WaitGroup
		serving.Go(func() { _ = party.endpoint.Serve(t.Context(), listener) })
		t.Cleanup(serving.Wait)
	}
	require.ErrorContains(t, RequestResume(t.Context(), second, request), "has saved batches")

	restartFirstTwo(func() {
		require.NoError(t, errors.Join(os.RemoveAll(first.DataDirectory), os.Rename(currentDisk, first.DataDirectory)))
	})
	require.NoError(t, RequestResume(t.Context(), second, request), "log2 lacks batches, but log1 has them")
	require.NoError(t, RequestResume(t.Context(), first, request))
	parties[0].commit()
}

func TestRecoveringNodeServesItsStatusDuringABlockedWrite(t *testing.T) {
	t.Parallel()
	network := openNetwork(t, 3)
	blocked := make(chan struct{})
	// The state machine logs this message during the input that ends the recovery.
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.MessageKey && attribute.Value.String() == "taking part in consensus" {
			close(blocked)
			<-t.Context().Done()
		}
		return attribute
	}}))
	config, _ := network.loadConfig("log1")
	result := make(chan error, 1)
	go func() { result <- node.RunWithConfig(t.Context(), config, logger, proof.RoleLog, Run) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	network.waitForStatus("log1", func(status httpapi.Status) bool { return strings.HasSuffix(status.Detail, "no answer from log2, log3") })
	network.startNodes(vfs.Default, "log2", "log3")
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	select {
	case <-blocked:
	case <-ctx.Done():
		t.Fatal("log1 did not end its recovery")
	}

	var status httpapi.Status
	require.NoError(t, apiclient.CallOwnNode(ctx, config, http.MethodGet, "/v1/status", nil, &status))
	require.False(t, status.Ready)
}

package verifier

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/proof"
)

func TestRequestDuringShutdownLogsNoErrorAndLosesNoSignature(t *testing.T) {
	network, disk := newTestNetwork(t, 1), vfs.NewMem()
	network.CommitBatches(30)
	verifier := network.startVerifier(1, disk)
	expected := network.requireContiguousSignatures(verifier)
	verifier.Stop()

	var errorLog bytes.Buffer
	roleContext, stopRole := context.WithCancel(t.Context())
	roleStopped := make(chan struct{})
	verifier = network.StartNode("party1-verifier", proof.RoleVerifier, disk, func(ctx context.Context, runtime *node.Runtime) error {
		runtime.Logger = slog.New(slog.NewTextHandler(&errorLog, &slog.HandlerOptions{Level: slog.LevelError}))
		err := Run(roleContext, runtime) //nolint:contextcheck // The role must stop before the peer server.
		close(roleStopped)
		<-ctx.Done()
		return err
	})
	network.requireContiguousSignatures(verifier)
	stopRole()
	<-roleStopped
	client := verifierclient.New(verifierclient.Config{Runtime: network.replica.Runtime, Ledger: network.Log})
	_, err := client.ReadCountersignatures(t.Context(), 1, 1)
	require.Error(t, err)
	verifier.Stop()
	require.Empty(t, errorLog.String())
	require.Equal(t, expected, network.requireContiguousSignatures(network.startVerifier(1, disk)))
}

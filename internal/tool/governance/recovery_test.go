package governance

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestForkedNodeRefusesToSubmitALogNodeReplacement(t *testing.T) {
	initOrganizations(t)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(response, http.StatusOK, map[string]string{"detail": httpapi.DetailForked})
	}))
	t.Cleanup(server.Close)
	config, err := nodeconfig.Load("farm/farm-verifier.toml")
	require.NoError(t, err)
	config.HTTP.Listen = server.Listener.Addr().String()
	// Without a key, a submission that passes the check fails before it dials a log node.
	config.KeyFile = "missing.key"
	membership, err := proof.NewMembership(prooftest.NewGenesis(1, 1, 3))
	require.NoError(t, err)
	action, err := BuildLogNodeReplacement(&MembershipState{Membership: membership}, []string{"log1", "log1/descriptor.json"})
	require.NoError(t, err)
	change, err := prooftest.ApproveAction(membership, action)
	require.NoError(t, err)

	_, err = (&Proposal{Change: *change, membership: membership}).Submit(t.Context(), config)
	require.ErrorContains(t, err, "recover-fork")
}

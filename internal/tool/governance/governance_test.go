package governance

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// initOrganizations makes a temporary directory current and creates farm, mill and log1 in it.
func initOrganizations(t *testing.T) []Descriptor {
	t.Chdir(t.TempDir())
	for _, name := range []string{"farm", "mill"} {
		require.NoError(t, InitParty(name, name, []string{"db." + name + ".example:7500"}, "verifier."+name+".example:7500", Deployment{}))
	}
	require.NoError(t, InitLogNode("log1", "log1", "log.example:7500", Deployment{}))
	descriptors, err := LoadDescriptors("mill/descriptor.json", "log1/descriptor.json", "farm/descriptor.json")
	require.NoError(t, err)
	return descriptors
}

func TestGenesisIsReproducibleAndCheckable(t *testing.T) {
	descriptors := initOrganizations(t)
	expected, err := BuildGenesis("test", descriptors, []string{"a", "b"}, []string{"max_tables=7"})
	require.NoError(t, err)
	slices.Reverse(descriptors)
	actual, err := BuildGenesis("test", descriptors, []string{"b", "a"}, []string{"max_tables=7"})
	require.NoError(t, err)
	require.Equal(t, expected.NetworkID(), actual.NetworkID())
	require.Contains(t, SummarizeGenesis(actual).String(), "max_tables: 4096 -> 7")
	require.NoError(t, VerifyEntries(actual, descriptors))

	for _, key := range []*proof.PublicKey{&actual.Parties[0].AdminKey, &actual.Parties[1].Nodes[1].PublicKey, &actual.LogNodes[0].PublicKey} {
		original := *key
		*key = proof.GetPublicKey(prooftest.DeriveKey("assembler"))
		require.ErrorContains(t, VerifyEntries(actual, descriptors), original.String())
		*key = original
	}
	for setting, expectedError := range map[string]string{
		"tables=1": "unknown limit", "max_tables": "INTEGER", "max_tables=0": "outside", "max_batch_bytes=100000000": "max_batch_bytes",
		"schema_step_rows=32768": "maximum of 16384",
	} {
		_, err := BuildGenesis("test", descriptors, nil, []string{setting})
		require.ErrorContains(t, err, expectedError)
	}
	_, err = BuildGenesis("test", append(descriptors, descriptors[0]), nil, nil)
	require.ErrorContains(t, err, "appears twice")
}

func TestInitRefusesBadInputAndOverwritesNothing(t *testing.T) {
	initOrganizations(t)
	require.ErrorContains(t, InitLogNode("farm", "log2", "host:1", Deployment{}), "not empty")
	require.ErrorContains(t, InitLogNode("new", "../log2", "host:1", Deployment{}), "must match")
	require.ErrorContains(t, InitLogNode("new", "log2", "host", Deployment{}), "HOST:PORT")
	require.ErrorContains(t, InitParty("new", "yard", []string{"host:7500"}, "host:7501", Deployment{}), "choose another port")
	require.NoDirExists(t, "new")
	require.ErrorContains(t, CreateDocument("farm/admin.key", 1), "already exists")
}

func TestLoadProposalRejectsEdits(t *testing.T) {
	t.Chdir(t.TempDir())
	genesis := prooftest.NewGenesis(3, 1, 1)
	require.NoError(t, CreateDocument(GenesisFileName, genesis))
	membership, err := proof.NewMembership(genesis)
	require.NoError(t, err)
	state := &MembershipState{Membership: membership}
	writeRemoval := func(path, removed, approver string) {
		action, err := BuildRemoval(state, []string{removed})
		require.NoError(t, err)
		proposal, err := NewProposal(state, action)
		require.NoError(t, err)
		require.ErrorContains(t, proposal.Approve(prooftest.DeriveKey("log1")), "not the administration key")
		require.NoError(t, proposal.Approve(prooftest.DeriveKey(approver)))
		require.ErrorContains(t, proposal.Install(nodeconfig.Config{KeyFile: "node.key"}), "expected at least 2 approvals")
		require.NoError(t, CreateDocument(path, proposal))
	}
	writeRemoval("first", "party3", "party2")
	writeRemoval("second", "party3", "party1")
	writeRemoval("different", "party2", "party1")
	merged, err := LoadProposal(GenesisFileName, "first", "second", "first")
	require.NoError(t, err)
	require.Equal(t, ProposalSummary{merged.Change.ProposalHash(), []string{"Remove party party3"}, []string{"party1", "party2"}, 2}, merged.Summarize())
	_, err = LoadProposal(GenesisFileName, "first", "different")
	require.ErrorContains(t, err, "different proposals")

	content, err := os.ReadFile("first")
	require.NoError(t, err)
	for _, edit := range []struct{ original, replacement, expected string }{
		{`"remove_party": 3`, `"remove_party": 1`, "signature"},
		{`"remove_party": 3`, `"remove_party": 1, "remove_party": 3`, "malformed"},
		{`"version": 1`, `"version": 99`, "upgrade"},
		{`"version": 1`, `"version": 1, "history": [null]`, "null"},
		{`"proposal"`, `"receipt"`, `expected "proposal"`},
		{membership.NetworkID.String(), proof.Hash{}.String(), "another network"},
	} {
		require.NoError(t, os.WriteFile("edited", []byte(strings.Replace(string(content), edit.original, edit.replacement, 1)), 0o600))
		_, err := LoadProposal(GenesisFileName, "edited")
		require.ErrorContains(t, err, edit.expected)
	}
}

func TestRotationResumesAfterEachFileStep(t *testing.T) {
	for _, hasMovedOldKey := range []bool{false, true} {
		genesis, err := BuildGenesis("test", initOrganizations(t), nil, nil)
		require.NoError(t, err)
		require.NoError(t, CreateDocument(filepath.Join("farm", GenesisFileName), genesis))
		config, err := nodeconfig.Load("farm/farm-replica1.toml")
		require.NoError(t, err)
		responses := map[string]any{"/v1/restart": "", "/v1/status": httpapi.Status{Ready: true}}
		responsesBeforeRestart := make(chan httpapi.MembershipResponse, 2)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			body := responses[request.URL.Path]
			if request.URL.Path == httpapi.MembershipPath && len(responsesBeforeRestart) > 0 {
				body = <-responsesBeforeRestart
			}
			httpapi.WriteJSON(response, http.StatusOK, body)
		}))
		t.Cleanup(server.Close)
		config.HTTP.Listen = server.Listener.Addr().String()
		old, err := nodeconfig.LoadIdentity(config)
		require.NoError(t, err)
		adminKey, err := secretfile.LoadKey("farm/admin.key")
		require.NoError(t, err)
		admin := PartyAdmin{config, adminKey}

		nextKey, err := secretfile.GenerateKey(config.KeyFile + nextKeySuffix)
		require.NoError(t, err)
		expected := proof.GetPublicKey(nextKey)
		proposal, err := admin.proposeNodes(&MembershipState{Membership: old.InitialMembership}, func(party *proof.Party) (*proof.Signature, error) {
			party.Nodes[0].PublicKey = expected
			return new(proof.ProvePossession(nextKey, party.Name)), nil
		})
		require.NoError(t, err)
		require.NoError(t, ReplaceDocument(config.GetMembershipPath(), nodeconfig.NewMembershipFile([]*proof.ConfigChange{&proposal.Change})))
		changes := []*proof.ConfigChange{&proposal.Change}
		responses[httpapi.MembershipPath] = httpapi.MembershipResponse{Changes: changes, PublicKey: expected}
		for range cap(responsesBeforeRestart) {
			responsesBeforeRestart <- httpapi.MembershipResponse{Changes: changes, PublicKey: old.Self.PublicKey}
		}
		server.Start()
		if hasMovedOldKey {
			require.NoError(t, os.Rename(config.KeyFile, config.KeyFile+previousKeySuffix))
		}

		_, err = admin.RotateKey(t.Context())
		require.NoError(t, err)
		require.Empty(t, responsesBeforeRestart, "RotateKey returned before the node had restarted")
		rotated, err := nodeconfig.LoadIdentity(config)
		require.NoError(t, err)
		require.Equal(t, expected, rotated.Self.PublicKey)
		previousKey, err := secretfile.LoadKey(config.KeyFile + previousKeySuffix)
		require.NoError(t, err)
		require.True(t, old.PrivateKey.Equal(previousKey))
		require.NoFileExists(t, config.KeyFile+nextKeySuffix)
	}
}

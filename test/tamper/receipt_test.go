package tamper

import (
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// issuePrivateReceipt returns a receipt from a branch, ten transactions long, that no running node has seen. It needs proxies.
func (n *network) issuePrivateReceipt() (receipt *proof.Receipt) {
	const colludingNode = "party3-replica1"
	n.StopNodes("party3-verifier")
	n.verifiers, n.replicas = n.verifiers[:2], n.replicas[:2]
	n.Network.Partition([]string{colludingNode}, n.listPartyNodes()) // It would show its checkpoints to their verifiers.
	original := n.log.GetMainBranch()
	branch, err := original.RollBack(original.Store().Height())
	require.NoError(n.t, err)
	n.log.Show(branch, colludingNode)
	for id := range 10 {
		receipt = n.insertPrice(colludingNode, 100+id)
	}
	n.KillNodes(colludingNode)
	require.NoError(n.t, os.RemoveAll(n.GetNode(colludingNode).DataDirectory))
	return receipt
}

func TestReceiptFromABranchShownToOneClientNamesTheTransaction(t *testing.T) {
	n := startNetwork(t, cluster.Options{UseProxies: true})
	lost := n.issuePrivateReceipt()
	var honest *proof.Receipt
	for id := 0; honest == nil || honest.Height <= lost.Checkpoint.Height || honest.Position < lost.Position; id++ {
		honest = n.insertPrice("party1-replica1", id)
	}
	n.waitForQuorum(honest.Height)
	require.Equal(t, verifier.VerdictCountersigned, n.checkReceipt("party2-verifier", honest).Verdict)
	n.requireOnlyAlarms()

	check := n.checkReceipt("party2-verifier", lost)
	n.requireProvenFork()
	require.Equal(t, verifier.VerdictMisbehavior, check.Verdict)
	description := n.auditFile(n.writeDocument(check.Evidence)).Description
	require.Contains(t, description, lost.TransactionHash.String())
	require.Contains(t, description, "the other log has transaction")
}

func TestReceiptAboveAnIdleLogIsProvenByAProbe(t *testing.T) {
	n := startNetwork(t, cluster.Options{UseProxies: true})
	require.Equal(t, verifier.VerdictPending, n.checkReceipt("party1-verifier", n.issuePrivateReceipt()).Verdict)
	alarm := n.waitForAlarms(n.listPartyNodes(), alarmstore.KindRollback)[0]
	require.Equal(t, proof.EvidenceRollback, n.auditFile(alarm.EvidenceFile).Kind)
	n.requireWritesRefused("party2-replica1")
}

func TestReplicaThatAttestsAWrongOutcomeIsNamedAndForgeriesAreRefused(t *testing.T) {
	n := startNetwork(t, cluster.Options{})
	honest := n.insertPrice("party1-replica1", 1)
	n.waitForQuorum(honest.Height)

	forged := *honest
	forged.Checkpoint.Root[0] ^= 1
	statusCode, _ := n.postDocument("party2-verifier", "/v1/receipts", forged)
	require.Equal(t, http.StatusBadRequest, statusCode)
	store := n.log.GetMainBranch().Store()
	evidence := store.NewEvidence()
	evidence.Fork = &proof.ForkEvidence{Height: honest.Checkpoint.Height, Branches: [2]proof.Branch{
		{Checkpoint: honest.Checkpoint, Root: honest.Checkpoint.Root}, {Checkpoint: forged.Checkpoint, Root: forged.Checkpoint.Root},
	}}
	statusCode, _ = n.postDocument("party2-verifier", "/v1/evidence", evidence)
	require.Equal(t, http.StatusBadRequest, statusCode)
	n.requireOnlyAlarms()

	batch, err := store.ReadBatch(honest.Height)
	require.NoError(t, err)
	replica, _ := store.Membership().Latest().FindNodeByName("party1-replica1")
	privateKey, err := secretfile.LoadKey(n.GetKeyFile(replica.Name))
	require.NoError(t, err)
	source := proof.ReceiptSource{
		History: store.Membership(), Header: batch.Header, TransactionHashes: batch.TransactionHashes, StateDigest: honest.StateDigest,
		Outcomes:   slices.Repeat([]proof.Outcome{{Code: proof.OutcomeConflict}}, len(batch.TransactionHashes)),
		Checkpoint: *store.Checkpoint(), LogTree: store.Tree(), Node: replica.ID, PrivateKey: privateKey,
	}
	checkFalseReceipt := func() verifier.ReceiptCheck {
		builder, err := proof.NewReceiptBuilder(source)
		require.NoError(t, err)
		content, err := builder.Append(nil, honest.Position)
		require.NoError(t, err)
		falseReceipt, err := proof.ParseDocument[proof.Receipt](content)
		require.NoError(t, err)
		return n.checkReceipt("party2-verifier", falseReceipt)
	}
	require.Equal(t, verifier.VerdictMisbehavior, checkFalseReceipt().Verdict)
	alarm := n.waitForAlarms(n.listPartyNodes(), alarmstore.KindWrongState)[0]
	require.Equal(t, []string{replica.Name}, listAccusedNames(n.auditFile(alarm.EvidenceFile)))

	// Party 3 approves a replica, and never submits that change.
	unlisted := prooftest.NewNode(prooftest.GetPartyNodeID(3, 0), "unlisted", proof.RoleReplica, 3)
	change, err := store.Membership().Latest().Propose(proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 3, Nodes: []proof.Node{unlisted},
		PossessionProofs: []proof.Signature{proof.ProvePossession(prooftest.DeriveKey(unlisted.Name), "party3")}}})
	require.NoError(t, err)
	adminKey, err := secretfile.LoadKey(n.GetKeyFile("party3"))
	require.NoError(t, err)
	change.Approve(honest.NetworkID, 3, adminKey)
	source.History, err = store.Membership().Apply(store.Height()+1, change)
	require.NoError(t, err)
	source.Node, source.PrivateKey = unlisted.ID, prooftest.DeriveKey(unlisted.Name)
	require.Equal(t, "party3", n.auditFile(n.writeDocument(checkFalseReceipt().Evidence)).AccusedParty)
	n.insertPrice("party2-replica1", 2)
}

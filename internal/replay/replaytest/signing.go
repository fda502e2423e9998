package replaytest

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// Incarnation is the incarnation of every node in SignSubmission.
const Incarnation = 1

type signer struct {
	key          ed25519.PrivateKey
	nextSequence uint64
}

// GetReplica returns the first replica node of party.
func (ledger *Ledger) GetReplica(party proof.PartyID) proof.Node {
	member, _ := ledger.History.Latest().FindParty(party)
	index := slices.IndexFunc(member.Nodes, func(node proof.Node) bool { return node.Role == proof.RoleReplica })
	require.GreaterOrEqual(ledger.t, index, 0, "party %d has no replica node", party)
	return member.Nodes[index]
}

// SignSubmission returns the node's next submission; the first one registers Incarnation. It fills in
// each transaction's Nonce and Expiry if they are zero.
func (ledger *Ledger) SignSubmission(node proof.Node, transactions ...proof.Transaction) proof.Submission {
	if ledger.signers[node.ID] == nil {
		ledger.signers[node.ID] = &signer{key: prooftest.DeriveKey(node.Name)}
	}
	signer := ledger.signers[node.ID]
	for i := range transactions {
		ledger.lastNonce++
		transactions[i].Nonce = cmp.Or(transactions[i].Nonce, ledger.lastNonce)
		transactions[i].Expiry = cmp.Or(transactions[i].Expiry, ledger.Now.Add(time.Minute))
	}
	submission := proof.Submission{
		Node: node.ID, Incarnation: Incarnation, Sequence: signer.nextSequence, SignedTime: ledger.Now, Transactions: transactions,
	}
	signer.nextSequence++
	submission.Sign(ledger.History.Latest(), signer.key)
	return submission
}

// SkipToPosition gives the next transaction that position. The next batch then does not link to the last one.
func (ledger *Ledger) SkipToPosition(position proof.Position) {
	ledger.lastHeader.FirstPosition += position - ledger.lastHeader.NextPosition()
}

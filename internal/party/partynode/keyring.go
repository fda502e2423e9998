package partynode

import (
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
)

// NewKeyring returns a keyring on the node's stores. The arguments are as in keyring.Config. A change of branch closes the
// node, so no cached key survives one.
func (partyNode *Node) NewKeyring(secret keyring.Secret, origin keyring.Origin) *keyring.Keyring {
	return keyring.New(keyring.Config{
		Party: partyNode.runtime.Self.Party, Secret: secret, Store: partyNode.State, Payloads: partyNode.Payloads, Erasures: partyNode.Payloads.Erasures, Origin: origin,
		GetMembership: func() *proof.Membership { return partyNode.Ledger.Membership().At(partyNode.State.Height() + 1) },
	})
}

package verifier

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// On lastSignatureService the listener sends the newest countersignature that it has from the dialer.
const lastSignatureService = "recall/1"

// loadSigningKeys returns the node's key and its earlier ones. Keys are judged by height, so the intervals
// up to a rotation need the key of that time even if they are signed after it.
func loadSigningKeys(runtime *node.Runtime) ([]ed25519.PrivateKey, error) {
	keys, err := nodeconfig.LoadKeyHistory(runtime.Config.KeyFile)
	return append([]ed25519.PrivateKey{runtime.PrivateKey}, keys...), err
}

// findSigningKey returns the one of keys that belongs to a verifier of membership, or nil.
func findSigningKey(keys []ed25519.PrivateKey, membership *proof.Membership) (proof.NodeID, ed25519.PrivateKey) {
	for _, key := range keys {
		if self, found := membership.FindNodeByKey(proof.GetPublicKey(key)); found && self.Role == proof.RoleVerifier {
			return self.ID, key
		}
	}
	return 0, nil
}

func (collector *quorumCollector) serveLastSignatureQuery(_ context.Context, conn *transport.Conn) error {
	return conn.Send(gossipFrame, collector.getNewestSignature(conn.Peer().ID).Append(nil))
}

// findMaxTransferHeight returns the highest height whose state a verifier may copy instead of replaying:
// the last one before its admission or, if peers show its own signature, the last one that it signed.
// store must have caught up, because a signature counts only if it is about that ledger.
func findMaxTransferHeight(ctx context.Context, runtime *node.Runtime, store *ledger.Store) (proof.Height, error) {
	keys, err := loadSigningKeys(runtime)
	if err != nil {
		return 0, err
	}
	history := store.Membership()
	var admissionHeight proof.Height
	for _, applied := range history.Changes() {
		if _, key := findSigningKey(keys, history.At(applied.Height)); key != nil {
			break
		}
		admissionHeight = applied.Height
	}
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	signedHeights := transport.QueryPeers(verifierclient.ListOtherVerifiers(runtime), func(peer proof.Node) (signedHeight proof.Height) {
		// A peer that does not answer only makes this node replay more.
		_ = runtime.Endpoint.Call(ctx, peer, lastSignatureService, func(_ context.Context, conn *transport.Conn) error {
			_, payload, err := conn.Receive(replyTimeout)
			reader := canon.NewReader(payload)
			signature := proof.ReadCountersignature(&reader)
			signer, signatureErr := signature.Verify(history.At(signature.LastHeight))
			logRoot, rootErr := store.RootAt(signature.LastHeight)
			if signatureErr == nil && rootErr == nil && signer.ID == runtime.Self.ID && logRoot == signature.LogRoot {
				signedHeight = signature.LastHeight
			}
			return err
		})
		return signedHeight
	})
	return slices.Max(append(signedHeights, admissionHeight)), nil
}

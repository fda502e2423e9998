package governance

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

// Suffixes of the key and membership files' paths during and after a rotation.
const (
	nextKeySuffix     = ".next"
	previousKeySuffix = nodeconfig.PreviousKeySuffix
)

const (
	// catchUpTimeout bounds the wait for a node to restart, or to learn of a change that the log has ordered.
	catchUpTimeout = 30 * time.Second
	retryInterval  = 100 * time.Millisecond
)

// retryUntilTimeout repeats attempt while its error satisfies isRetryable, and starts none after
// catchUpTimeout. It returns the last error.
func retryUntilTimeout(ctx context.Context, isRetryable func(error) bool, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for {
		err := attempt()
		if err == nil || !isRetryable(err) {
			return err
		}
		if notify.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}

// isOutdatedStateError reports whether the log refused a change. The change was valid in the node's
// MembershipState, so that state lacks an earlier change.
func isOutdatedStateError(err error) bool { return errors.Is(err, logclient.ErrInvalid) }

// PartyAdmin changes the nodes of one party, which needs no other party's approval.
type PartyAdmin struct {
	// Config describes a running node of the party.
	Config   nodeconfig.Config
	AdminKey ed25519.PrivateKey
}

// proposeNodes returns the approved change to the party's nodes that edit makes on a copy of them. edit
// adds at most one key, and returns the possession proof for it, or nil.
func (admin PartyAdmin) proposeNodes(state *MembershipState, edit func(party *proof.Party) (*proof.Signature, error)) (*Proposal, error) {
	party, err := findAdministeredParty(state.Membership, admin.AdminKey)
	if err != nil {
		return nil, err
	}
	party.Nodes = slices.Clone(party.Nodes)
	possessionProof, err := edit(&party)
	if err != nil {
		return nil, err
	}
	change := &proof.PartyNodes{Party: party.ID, Nodes: party.Nodes}
	if len(state.Membership.ListUnprovenNodes(change)) > 0 {
		if possessionProof == nil {
			return nil, fmt.Errorf("format version=%d needs --possession-proof, which `vinterdb key generate FILE --party %s` prints", state.Membership.FormatVersion, party.Name)
		}
		change.PossessionProofs = []proof.Signature{*possessionProof}
	}
	proposal, err := NewProposal(state, proof.ConfigAction{SetPartyNodes: change})
	if err != nil {
		return nil, err
	}
	return proposal, proposal.Approve(admin.AdminKey)
}

// submitNodes returns the height of the change, and all changes up to it. It also submits a change without
// effect, because only the log knows whether the node's state is current.
func (admin PartyAdmin) submitNodes(ctx context.Context, edit func(*MembershipState, *proof.Party) (*proof.Signature, error),
) (height proof.Height, changes []*proof.ConfigChange, err error) {
	err = retryUntilTimeout(ctx, isOutdatedStateError, func() error {
		state, err := FetchMembershipState(ctx, admin.Config)
		if err != nil {
			return err
		}
		proposal, err := admin.proposeNodes(state, func(party *proof.Party) (*proof.Signature, error) { return edit(state, party) })
		if err != nil {
			return err
		}
		changes = append(state.Changes, &proposal.Change)
		height, err = proposal.Submit(ctx, admin.Config)
		return err
	})
	return height, changes, err
}

func findNodeIndex(party *proof.Party, name string) (int, error) {
	index := slices.IndexFunc(party.Nodes, func(member proof.Node) bool { return member.Name == name })
	if index < 0 {
		return 0, fmt.Errorf("party %s has no node %q", party.Name, name)
	}
	return index, nil
}

// RevokeNode removes the named node, whose key is refused after the returned height.
func (admin PartyAdmin) RevokeNode(ctx context.Context, name string) (proof.Height, error) {
	identity, err := nodeconfig.LoadIdentity(admin.Config)
	if err != nil {
		return 0, err
	}
	if identity.Self.Name == name {
		return 0, fmt.Errorf("node %s cannot confirm its own revocation; use the configuration of another node", name)
	}
	height, _, err := admin.submitNodes(ctx, func(_ *MembershipState, party *proof.Party) (*proof.Signature, error) {
		index, err := findNodeIndex(party, name)
		if err != nil {
			return nil, err
		}
		wasVerifier := party.Nodes[index].Role == proof.RoleVerifier
		party.Nodes = slices.Delete(party.Nodes, index, index+1)
		if wasVerifier && !slices.ContainsFunc(party.Nodes, func(member proof.Node) bool { return member.Role == proof.RoleVerifier }) {
			return nil, fmt.Errorf("node %s is the only verifier of party %s, which would stop countersigning; first add its successor with `vinterdb key add`", name, party.Name)
		}
		return nil, nil
	})
	return height, err
}

// RotateKey gives the node that Config describes a new key, and waits until the node uses it. The new
// key is on disk before the ledger names it, so a repeated call completes an interrupted rotation.
func (admin PartyAdmin) RotateKey(ctx context.Context) (proof.PublicKey, error) {
	config := admin.Config
	nextKey, err := admin.replaceKeyFile(ctx)
	if err != nil {
		return proof.PublicKey{}, err
	}
	if err := apiclient.CallOwnNode(ctx, config, http.MethodPost, "/v1/restart", nil, nil); err != nil {
		return proof.PublicKey{}, fmt.Errorf("the key is rotated, but the node must be restarted by hand: %w", err)
	}
	publicKey := proof.GetPublicKey(nextKey)
	err = retryUntilTimeout(ctx, func(error) bool { return true }, func() error { return checkRotationComplete(ctx, config, publicKey) })
	if err != nil {
		return proof.PublicKey{}, fmt.Errorf("the key is rotated, but the node has not resumed after its restart: %w", err)
	}
	return publicKey, nil
}

// replaceKeyFile records a new key and returns it, unless the node has yet to load the key of an interrupted rotation.
func (admin PartyAdmin) replaceKeyFile(ctx context.Context) (ed25519.PrivateKey, error) {
	config := admin.Config
	nextKey, err := secretfile.LoadKey(config.KeyFile + nextKeySuffix)
	if errors.Is(err, fs.ErrNotExist) {
		stored, keyErr := nodeconfig.LoadIdentity(config)
		state, stateErr := FetchMembershipState(ctx, config)
		if err := errors.Join(keyErr, stateErr); err != nil || state.PublicKey != stored.Self.PublicKey {
			return stored.PrivateKey, err
		}
		nextKey, err = secretfile.GenerateKey(config.KeyFile + nextKeySuffix)
	}
	if err == nil {
		err = durable.SyncDirectory(vfs.Default, filepath.Dir(config.KeyFile))
	}
	if err == nil {
		err = retryUntilTimeout(ctx, isOutdatedStateError, func() error { return admin.registerNextKey(ctx, nextKey) })
	}
	if err == nil {
		err = completeNextKeyFile(config)
	}
	if err == nil {
		err = promoteNextFiles(config)
	}
	return nextKey, err
}

// checkRotationComplete succeeds once the node has restarted with publicKey, its ledger names that key and,
// on a replica node, SQL is served. A verifier need not be ready, because its replay may be far behind.
func checkRotationComplete(ctx context.Context, config nodeconfig.Config, publicKey proof.PublicKey) error {
	state, err := FetchMembershipState(ctx, config)
	if err != nil {
		return err
	}
	if state.PublicKey != publicKey {
		return fmt.Errorf("it still runs with key=%s", state.PublicKey)
	}
	self, found := state.Membership.FindNodeByKey(publicKey)
	if !found {
		return fmt.Errorf("its ledger at height=%d lacks key=%s", state.Head.Height, publicKey)
	}
	if self.Role != proof.RoleReplica {
		return nil
	}
	var status httpapi.Status
	if err := apiclient.CallOwnNode(ctx, config, http.MethodGet, "/v1/status", nil, &status); err != nil || status.Ready {
		return err
	}
	return fmt.Errorf("node %s is not ready: %s", self.Name, status.Detail)
}

// registerNextKey puts nextKey in the ledger and then in the next membership file, unless it is there.
func (admin PartyAdmin) registerNextKey(ctx context.Context, nextKey ed25519.PrivateKey) error {
	config, nextPublicKey := admin.Config, proof.GetPublicKey(nextKey)
	if _, err := findNextMembership(config); err == nil {
		return nil
	}
	identity, err := nodeconfig.LoadIdentity(config)
	if err != nil {
		return err
	}
	state, err := FetchMembershipState(ctx, config)
	if err != nil {
		return err
	}
	if _, isOrdered := state.Membership.FindNodeByKey(nextPublicKey); isOrdered {
		return ReplaceDocument(config.GetMembershipPath()+nextKeySuffix, nodeconfig.NewMembershipFile(state.Changes))
	}
	proposal, err := admin.proposeNodes(state, func(party *proof.Party) (*proof.Signature, error) {
		index, err := findNodeIndex(party, identity.Self.Name)
		if err == nil {
			party.Nodes[index].PublicKey = nextPublicKey
		}
		return new(proof.ProvePossession(nextKey, party.Name)), err
	})
	if err != nil {
		return err
	}
	if _, err := proposal.sendToLog(ctx, config, identity.PrivateKey, nextKey); err != nil {
		return err
	}
	return ReplaceDocument(config.GetMembershipPath()+nextKeySuffix, nodeconfig.NewMembershipFile(append(state.Changes, &proposal.Change)))
}

// completeNextKeyFile adds the membership and all earlier keys of the node to the next key file.
func completeNextKeyFile(config nodeconfig.Config) error {
	membershipPath, err := findNextMembership(config)
	if err != nil {
		return err
	}
	retiredKeys, err := nodeconfig.LoadKeyHistory(config.KeyFile)
	if err != nil {
		return err
	}
	return nodeconfig.EmbedMembership(config.KeyFile+nextKeySuffix, membershipPath, retiredKeys...)
}

// findNextMembership returns the path of the membership file that names the next key. An interrupted rotation of
// an earlier release has left that key in the current file.
func findNextMembership(config nodeconfig.Config) (path string, err error) {
	currentPath := config.GetMembershipPath()
	config.KeyFile += nextKeySuffix
	for _, config.MembershipFile = range []string{currentPath + nextKeySuffix, currentPath} {
		if _, err = nodeconfig.LoadIdentity(config); err == nil {
			break
		}
	}
	return config.MembershipFile, err
}

// promoteNextFiles replaces the key file, which embeds its membership, before the membership file, which lacks
// the previous key. The node can thus start at any moment.
func promoteNextFiles(config nodeconfig.Config) error {
	keyPath, membershipPath := config.KeyFile, config.GetMembershipPath()
	if err := linkPreviousKey(keyPath); err != nil {
		return err
	}
	if err := os.Rename(keyPath+nextKeySuffix, keyPath); err != nil {
		return err
	}
	if err := durable.SyncDirectory(vfs.Default, filepath.Dir(keyPath)); err != nil {
		return err
	}
	if err := os.Rename(membershipPath+nextKeySuffix, membershipPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(membershipPath))
}

// linkPreviousKey does nothing if an interrupted rotation of an earlier release has already renamed the key file.
func linkPreviousKey(keyPath string) error {
	if _, err := os.Stat(keyPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.Remove(keyPath + previousKeySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A rename would leave a moment without a key file.
	return os.Link(keyPath, keyPath+previousKeySuffix)
}

package ordering

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// recoveryBatchService replies with one frame: whether the sender's recovery batch is final, and its change.
const (
	recoveryBatchService      = "recovery-batch/1"
	recoveryBatchFrame   byte = 1
	agreementInterval         = 100 * time.Millisecond
)

// recoveryAgreement makes rebuilt log nodes start from one recovery batch. That batch contains the approvals, which
// can differ between operators, while Raft takes entries with equal term and height to be equal. A node adopts
// a final batch, or else the one with the lowest hash, and gets no consensus message until then.
type recoveryAgreement struct {
	// awaitedNames lists the log nodes that have not answered. It is nil once this node's batch is final.
	awaitedNames atomic.Pointer[[]string]
	// adopted is the change that replaces this node's after it has stopped, or nil.
	adopted *proof.ConfigChange
}

func (agreement *recoveryAgreement) isFinal() bool { return agreement.awaitedNames.Load() == nil }

func findLastRecovery(store *ledger.Store) (proof.AppliedChange, bool) {
	for _, applied := range slices.Backward(store.Membership().Changes()) {
		if applied.Change.Action.GetBranchChange() != nil {
			return applied, true
		}
	}
	return proof.AppliedChange{}, false
}

// prepareAgreement must precede the first consensus message.
func (service *logNode) prepareAgreement() {
	if own, found := findLastRecovery(service.store); found && own.Height == service.store.Height() && service.status.Load().IsRecovering {
		service.agreement.awaitedNames.Store(new([]string))
	}
	service.runtime.Endpoint.Handle(recoveryBatchService, func(_ context.Context, conn *transport.Conn) error {
		own, found := findLastRecovery(service.store)
		if !found {
			return errors.New("the log has no fork recovery")
		}
		return conn.Send(recoveryBatchFrame, own.Change.Append(canon.AppendBool(nil, service.agreement.isFinal())))
	})
}

// runAgreement returns nil once this node's recovery batch is final, and node.ErrRestart if it must adopt another.
func (service *logNode) runAgreement(ctx context.Context) error {
	agreement := &service.agreement
	own, _ := findLastRecovery(service.store)
	for !agreement.isFinal() {
		selected, awaitedNames := service.selectRecoveryChange(ctx, own)
		switch {
		case len(awaitedNames) > 0:
			agreement.awaitedNames.Store(&awaitedNames)
			if err := notify.Sleep(ctx, agreementInterval); err != nil {
				return err
			}
		case selected.Hash() == own.Change.Hash():
			agreement.awaitedNames.Store(nil)
		default:
			agreement.adopted = selected
			return fmt.Errorf("%w: adopting the approvals with which another log node was rebuilt", node.ErrRestart)
		}
	}
	return nil
}

func (service *logNode) selectRecoveryChange(ctx context.Context, own proof.AppliedChange) (selected *proof.ConfigChange, awaitedNames []string) {
	var voters, peers []proof.Node
	service.update(func(core *consensus.Node) { voters, peers = core.ListQueriedVoters(), service.links.peers })
	selected = own.Change
	// The other peers are successors of the voters, which may all be gone.
	for _, peer := range append(slices.DeleteFunc(slices.Clone(peers), func(peer proof.Node) bool { return slices.Contains(voters, peer) }), voters...) {
		change, isFinal, err := service.fetchRecoveryChange(ctx, peer, own)
		switch {
		case isFinal && err == nil:
			return change, nil
		case !slices.Contains(voters, peer):
		case err != nil:
			service.runtime.Logger.Debug("fetch the recovery batch", "peer", peer.Name, "error", err)
			awaitedNames = append(awaitedNames, peer.Name)
		case change.Hash().String() < selected.Hash().String():
			selected = change
		}
	}
	return selected, awaitedNames
}

// fetchRecoveryChange returns the sufficiently approved copy of own that peer holds.
func (service *logNode) fetchRecoveryChange(ctx context.Context, peer proof.Node, own proof.AppliedChange) (change *proof.ConfigChange, isFinal bool, err error) {
	err = service.runtime.Endpoint.Call(ctx, peer, recoveryBatchService, func(_ context.Context, conn *transport.Conn) error {
		_, payload, err := conn.Receive(peerTimeout)
		if err != nil {
			return err
		}
		reader := canon.NewReader(payload)
		isFinal, change = reader.ReadBool(), proof.ReadConfigChange(&reader)
		return reader.Finish()
	})
	if err != nil {
		return nil, false, err
	}
	if expected, actual := own.Change.ProposalHash(), change.ProposalHash(); actual != expected {
		return nil, false, fmt.Errorf("expected the recovery %s, actual %s", expected, actual)
	}
	_, err = service.store.Membership().At(own.Height).Apply(change)
	return change, isFinal, err
}

// writeRecoveryBatch makes the batch that carries change follow the surviving height of store.
func writeRecoveryBatch(store *ledger.Store, change *proof.ConfigChange) error {
	if err := store.Rewind(change.Action.GetBranchChange().SurvivingHeight); err != nil {
		return err
	}
	previous := store.LastHeader()
	batch := proof.NewBatch(store.Membership().Latest(), &previous, previous.Term+1, previous.Timestamp, nil, change)
	if err := store.AppendCommitted([]*proof.Batch{batch}, nil); err != nil {
		return err
	}
	return store.Sync()
}

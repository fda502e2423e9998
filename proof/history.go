package proof

import (
	"slices"
	"sort"
)

// MembershipHistory maps each height to its Membership. It is immutable and safe for concurrent use.
type MembershipHistory struct {
	genesis *Membership
	changes []AppliedChange
}

// AppliedChange is a ConfigChange in the ledger.
type AppliedChange struct {
	// Height is that of the batch that carries Change.
	Height Height
	Change *ConfigChange
	// Membership is in force from Height+1.
	Membership *Membership
}

// NewMembershipHistory validates genesis and returns the history of an empty ledger.
func NewMembershipHistory(genesis *Genesis) (*MembershipHistory, error) {
	membership, err := NewMembership(genesis)
	if err != nil {
		return nil, err
	}
	return &MembershipHistory{genesis: membership}, nil
}

// At returns the membership that governs the batch, checkpoint and statement at height.
// It excludes a change that the batch at height carries.
func (history *MembershipHistory) At(height Height) *Membership {
	return history.getMembership(history.countChangesBelow(height))
}

// Latest returns the membership after every known change.
func (history *MembershipHistory) Latest() *Membership {
	return history.getMembership(len(history.changes))
}

// Changes returns every change in ledger order. The caller must not modify the result.
func (history *MembershipHistory) Changes() []AppliedChange { return history.changes }

func (history *MembershipHistory) countChangesBelow(height Height) int {
	return sort.Search(len(history.changes), func(index int) bool { return history.changes[index].Height >= height })
}

func (history *MembershipHistory) getMembership(changeCount int) *Membership {
	if changeCount == 0 {
		return history.genesis
	}
	return history.changes[changeCount-1].Membership
}

// Apply returns the history in which the batch at height carries change, which the history retains.
// A nil change returns the receiver. For a ForkRecovery, the caller must also check that
// SurvivingRoot is the root of its log at height-1.
func (history *MembershipHistory) Apply(height Height, change *ConfigChange) (*MembershipHistory, error) {
	if change == nil {
		return history, nil
	}
	if height == 0 || history.countChangesBelow(height) != len(history.changes) {
		return nil, NewInvalidError("configuration change at height=%d does not follow the previous change", height)
	}
	if recovery := change.Action.GetBranchChange(); recovery != nil && recovery.SurvivingHeight != height-1 {
		return nil, NewInvalidError("fork recovery with surviving_height=%d is at height=%d", recovery.SurvivingHeight, height)
	}
	membership, err := history.Latest().Apply(change)
	if err != nil {
		return nil, err
	}
	changes := append(slices.Clip(history.changes), AppliedChange{height, change, membership})
	return &MembershipHistory{history.genesis, changes}, nil
}

// TruncateAfter returns the history without the changes of batches above height.
func (history *MembershipHistory) TruncateAfter(height Height) *MembershipHistory {
	count := sort.Search(len(history.changes), func(index int) bool { return history.changes[index].Height > height })
	if count == len(history.changes) {
		return history
	}
	return &MembershipHistory{history.genesis, history.changes[:count]}
}

package integrity

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

// installMembershipFile gives detector the changes in the ledger of source.
func installMembershipFile(detector, source *ForkDetector) {
	history, runtime := source.store.Membership(), detector.runtime
	runtime.InitialMembership = history.Latest()
	for _, applied := range history.Changes() {
		runtime.InitialChanges = append(runtime.InitialChanges, applied.Change)
	}
	runtime.Endpoint.ResetMembership(history.Latest())
}

func TestMembershipFileVoidsAStatementOnlyByAnEarlierRotation(t *testing.T) {
	for name, isRotatedBeforeRecovery := range map[string]bool{"rotation before the recovery": true, "rotation after the recovery": false} {
		t.Run(name, func(t *testing.T) {
			sender, source, late := newTestForkDetector(t, "one", 4), newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 6)
			if isRotatedBeforeRecovery {
				commitVerifierKey(t, source, "second")
			}
			recovery := authorizeRecovery(approveRecovery(t, sender, 100), time.Hour, nil, "party1", "party2")
			sender = followRecovery(t, sender, recovery)
			countersignNewBatch(t, sender)
			if isRotatedBeforeRecovery {
				installMembershipFile(late, source)
				recovered, err := late.runtime.InitialMembership.Apply(getRecoveryChange(recovery))
				require.NoError(t, err)
				late.runtime.InitialChanges = append(late.runtime.InitialChanges, getRecoveryChange(recovery))
				late.runtime.Endpoint.ResetMembership(recovered)
			} else {
				commitVerifierKey(t, sender, "second")
				installMembershipFile(late, sender)
			}

			advanceClocks(2*time.Hour, late)
			sendNotices(sender, late)
			require.Equal(t, !isRotatedBeforeRecovery, late.isRestartRequired)
			require.Equal(t, isRotatedBeforeRecovery, len(listAlarmKinds(late)) > 0)
		})
	}
}

func TestNodeFetchesAStatementForTheRecoveryInItsMembershipFile(t *testing.T) {
	recovered, late := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 4)
	recovered = followRecovery(t, recovered, approveRecovery(t, recovered, 100))
	installMembershipFile(late, recovered)
	sendNotices(recovered, late)
	require.False(t, late.isRestartRequired)

	countersignNewBatch(t, recovered)
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // The test has no peers to dial.
	late.retryRefusals(NewComparer(late).queryPartyNodes(ctx, func(_ context.Context, epoch proof.Epoch) (*DatedStatement, error) {
		if statement := recovered.recovery.Statement; statement.Epoch > epoch {
			return statement, nil
		}
		return nil, errors.New("no statement of a later epoch")
	}), time.Now())
	require.True(t, late.isRestartRequired)
}

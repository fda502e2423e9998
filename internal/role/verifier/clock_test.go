package verifier

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestClockAlarmIsRaisedOnlyForTheLog(t *testing.T) {
	const skew = time.Minute
	for name, scenario := range map[string]struct {
		logOffset, signerOffset, ownOffset time.Duration
		isCatchingUp, isAlarmExpected      bool
	}{
		"all clocks agree":            {},
		"log ahead":                   {logOffset: skew, isAlarmExpected: true},
		"log behind":                  {logOffset: -skew, isAlarmExpected: true},
		"verifier behind":             {ownOffset: -skew},
		"replica ahead":               {signerOffset: skew},
		"verifier and replica ahead":  {ownOffset: skew, signerOffset: skew},
		"batches saved late":          {logOffset: -skew, signerOffset: -skew},
		"replica ahead during outage": {logOffset: -skew, isCatchingUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			store := ledgertest.OpenStore(t, prooftest.NewGenesis(3, 1, 1))
			alarms, err := alarmstore.Open(vfs.NewMem(), "/alarms", slog.New(slog.DiscardHandler), time.Now)
			require.NoError(t, err)
			runtime := &node.Runtime{Alarms: alarms, Now: func() time.Time { return time.Now().Add(scenario.ownOffset) }}
			monitor := &clockMonitor{environment: &environment{runtime: runtime, ledger: store}, peerClocks: map[proof.PartyID]clockReading{}}
			membership := store.Membership().Latest()
			for range 5 {
				now, previous, origin := proof.NewTimestamp(time.Now()), store.LastHeader(), membership.Parties[0].Nodes[0]
				monitor.recordPeerClock(2, now)
				submission := proof.Submission{Node: origin.ID, SignedTime: now.Add(scenario.signerOffset)}
				submission.Sign(membership, prooftest.DeriveKey(origin.Name))
				require.NoError(t, store.Append(proof.NewBatch(membership, &previous, 1, now.Add(scenario.logOffset), []proof.Submission{submission}, nil)))
				require.NoError(t, monitor.checkNewestBatch(store.Height(), !scenario.isCatchingUp))
			}
			require.Equal(t, scenario.isAlarmExpected, len(alarms.List()) > 0)
		})
	}
}

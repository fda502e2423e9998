package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/proof"
)

func TestASuddenExtremeFloodMakesNoPartyStale(t *testing.T) {
	t.Parallel()
	w := newLoadedWorld(t, 1)
	slowNodes := w.listReplayers(proof.RoleReplica, 2)
	w.startFlood(30, slowNodes)
	w.runFor(5 * time.Second)
	require.NoError(t, w.violation)
	var violation error
	if delay := findMedianDelay(slowNodes); delay > relay.MaxStaleness {
		violation = fmt.Errorf("replay fell %s behind", delay)
	}
	bugtest.ExpectFailure(t, "journal/bugs/sudden-flood-outruns-throttle.md", violation)
}

func TestHeartbeatsContinueWhileTheDisksOfAllFollowersStall(t *testing.T) {
	t.Parallel()
	w, _, followers := startSchedule(t, 3, noDefect)
	for _, follower := range followers {
		follower.syncDelay = 4 * time.Second
	}
	w.origins[0].enqueueTransaction()
	w.runFor(500 * time.Millisecond)
	heartbeatCount := w.counts["heartbeats"]
	w.runFor(relay.MaxStaleness)
	require.NoError(t, w.violation)
	var violation error
	if w.counts["heartbeats"] == heartbeatCount {
		violation = fmt.Errorf("the leader published no heartbeat for %s", relay.MaxStaleness)
	}
	bugtest.ExpectFailure(t, "journal/bugs/stalled-followers-stop-heartbeats.md", violation)
}

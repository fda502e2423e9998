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

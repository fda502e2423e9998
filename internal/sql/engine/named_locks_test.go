package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestDisconnectPassesANamedLockToAnotherNode(t *testing.T) {
	network, _, holder := startNode(t, nil)
	waiter := network.StartNode(1, nil).OpenDB("")
	require.Equal(t, 1, queryValue[int](t, holder, "SELECT GET_LOCK('migration', 0)"))
	require.Equal(t, 0, queryValue[int](t, waiter, "SELECT GET_LOCK('migration', 0)"))
	require.NoError(t, holder.Close())
	require.Equal(t, 1, queryValue[int](t, waiter, "SELECT GET_LOCK('migration', 10)"), "the timeout is shorter than the lease")
}

func TestLockWithAnUnknownOutcomeIsRefusedAndReleased(t *testing.T) {
	for _, release := range []string{"DO RELEASE_LOCK('migration')", "DO RELEASE_ALL_LOCKS()", "disconnect"} {
		t.Run(release, func(t *testing.T) {
			network, origin, holder := startNode(t, nil)
			origin.LosesOutcomes.Store(true)
			require.NotRegexp(t, "[0-9a-f]{64}", requireCode(t, holder, sqlerror.CodeWriteRefused, "DO GET_LOCK('migration', 0)").Message)
			origin.LosesOutcomes.Store(false)
			if release == "disconnect" {
				require.NoError(t, holder.Close())
			} else {
				sqltest.ExecuteAll(t, holder, release)
			}
			require.Equal(t, 1, queryValue[int](t, network.StartNode(1, nil).OpenDB(""), "SELECT GET_LOCK('migration', 10)"), "the timeout is shorter than the lease")
		})
	}
}

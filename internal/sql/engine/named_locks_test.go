package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDisconnectPassesANamedLockToAnotherNode(t *testing.T) {
	network, _, holder := startNode(t, nil)
	waiter := network.StartNode(1, nil).OpenDB("")
	require.Equal(t, 1, queryValue[int](t, holder, "SELECT GET_LOCK('migration', 0)"))
	require.Equal(t, 0, queryValue[int](t, waiter, "SELECT GET_LOCK('migration', 0)"))
	require.NoError(t, holder.Close())
	require.Equal(t, 1, queryValue[int](t, waiter, "SELECT GET_LOCK('migration', 10)"), "the timeout is shorter than the lease")
}

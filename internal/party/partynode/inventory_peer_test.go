package partynode

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInventoryOfAPeerHasOnlyKnownFiles(t *testing.T) {
	for name, expected := range map[string]bool{
		"statement": true, "ledger/0000000007.segment.sealed": true, "state/logs/results.tree": true, "role/outline": true,
		"head": false, "joined": false, "ledger": false, "ledger/base": false, "ledger/0000000009.segment": false,
		"ledger/syncpoint/file": false, "state/logs/results.tree/file": false, "role/outline/file": false, "other/file": false,
	} {
		require.Equal(t, expected, isInventoryFile(name), name)
	}
}

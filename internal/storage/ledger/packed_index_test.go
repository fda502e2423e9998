package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
)

func FuzzDecodeIndexGroup(f *testing.F) {
	seed := (&indexGroup{{newLocation(9, 70), 1 << 30, 5, 1 << 50}, {newLocation(1, 0), 1, 6, -1}}).encode(3)
	f.Add(seed[:len(seed)-durable.ChecksumSize])
	f.Fuzz(func(t *testing.T, content []byte) {
		group, err := decodeIndexGroup(durable.AppendChecksum(content, 0), 3)
		if err != nil {
			require.ErrorIs(t, err, durable.ErrCorrupt)
			return
		}
		decoded, err := decodeIndexGroup(group.encode(3), 3)
		require.NoError(t, err)
		require.Equal(t, group, decoded)
	})
}

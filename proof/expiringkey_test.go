package proof_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestGeneratedKeysAscendWithinTheirDay(t *testing.T) {
	midnight := proof.NewTimestamp(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	lowest, highest := [12]byte{}, [12]byte(bytes.Repeat([]byte{0xff}, 12))
	require.Equal(t, "vinterdb-day:20819:00000VVVVVVVVVVVVVV", proof.GenerateExpiringKey(midnight, highest))
	require.Equal(t, "vinterdb-day:20818:KJ5NV00000000000000", proof.GenerateExpiringKey(midnight-1, lowest))
	for now := midnight; now.Day() == midnight.Day(); now = now.Add(7919 * time.Millisecond) {
		require.Less(t, proof.GenerateExpiringKey(now, highest), proof.GenerateExpiringKey(now.Add(4*time.Millisecond), lowest))
	}
}

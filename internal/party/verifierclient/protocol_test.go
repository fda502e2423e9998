package verifierclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

func TestAlarmKindCannotBeAPath(t *testing.T) {
	_, err := decodeSummary(Summary{Alarms: []alarmstore.Alarm{{Kind: "fork/../other"}}}.Encode())
	require.ErrorIs(t, err, canon.ErrMalformed)
}

func FuzzDecodeSummary(f *testing.F) {
	f.Add(Summary{
		CountersignedHeights: map[proof.PartyID]proof.Height{1: 1 << 40}, Statement: &proof.QuorumStatement{},
		Alarms: []alarmstore.Alarm{{Kind: alarmstore.KindWithheld, Subject: "log", Message: "text", Height: 9}},
	}.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if expected, err := decodeSummary(payload); err == nil {
			actual, err := decodeSummary(expected.Encode())
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

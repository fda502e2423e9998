package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

func TestObsoleteRunsBeyondTheSizeOfTheActiveOnesExpireEarly(t *testing.T) {
	now := time.Now()
	newRun := func(baseCount uint64, age time.Duration) *retiredRun {
		return &retiredRun{BaseRun: keyrun.BaseRun{Span: keyrun.Span{LastBase: baseCount - 1}}, obsoleteTime: proof.NewTimestamp(now.Add(-age))}
	}
	retired := []*retiredRun{newRun(1, 80*time.Hour), newRun(300, time.Hour), newRun(200, time.Hour), newRun(300, time.Minute), {}}
	require.ElementsMatch(t, retired[:1], listExpiredRuns(retired, 1000, now, 72*time.Hour))
	require.ElementsMatch(t, retired[:2], listExpiredRuns(retired, 500, now, 72*time.Hour))
	require.ElementsMatch(t, retired[:3], listExpiredRuns(retired, 100, now, 72*time.Hour))
	require.ElementsMatch(t, retired[:1], listExpiredRuns([]*retiredRun{retired[0], retired[2]}, 100, now, 72*time.Hour))
}

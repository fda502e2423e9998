package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFrequentShortLocksDoNotAddUpToClaimTimeout(t *testing.T) {
	for _, period := range []time.Duration{50 * time.Millisecond, time.Second} {
		fixture := newQueueFixture()
		holder, claimant := fixture.addReportingNode(1), fixture.addReportingNode(2)
		for elapsed := time.Duration(0); elapsed < 2*ClaimTimeout; elapsed += period {
			claimant.startClaim(7)
			holder.setLocked(7, true)
			holder.answerPoll()
			claimant.answerPoll()
			require.Empty(t, claimant.grant.ids, "the claim got a locked row: period=%s elapsed=%s", period, elapsed)
			holder.setLocked(7, false)
			holder.sendReport(holder.sendMessage, 0)
			holder.runPolls(period, func() {
				holder.answerPoll()
				claimant.answerPoll()
			})
		}
	}
}

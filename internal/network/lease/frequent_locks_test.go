package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
)

func TestFrequentShortLocksDoNotAddUpToClaimTimeout(t *testing.T) {
	fixture := newQueueFixture()
	holder, claimant := fixture.addReportingNode(1), fixture.addReportingNode(2)
	var violation error
	for elapsed := time.Duration(0); elapsed < 2*ClaimTimeout && violation == nil; elapsed += time.Second {
		claimant.startClaim(7)
		holder.setLocked(7, true)
		holder.answerPoll()
		if len(claimant.grant.ids) > 0 {
			violation = fmt.Errorf("the claim got a locked row at elapsed=%s", elapsed)
		}
		holder.setLocked(7, false)
		holder.sendReport(holder.sendMessage, 0)
		holder.runPolls(time.Second, func() {
			holder.answerPoll()
			claimant.answerPoll()
		})
	}
	bugtest.ExpectFailure(t, "journal/bugs/frequent-locks-add-up-to-claim-timeout.md", violation)
}

package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
)

func TestOverlappingLocksDelayAClaimOfTwoRowsByAtMostClaimTimeoutEach(t *testing.T) {
	const retryInterval, secondLockDelay = time.Second, 10 * time.Second
	fixture := newQueueFixture()
	current, previous, claimant := fixture.addReportingNode(1), fixture.addReportingNode(1), fixture.addReportingNode(2)
	violation := fmt.Errorf("no claim got both rows within %s", 3*ClaimTimeout)
	for elapsed := time.Duration(0); elapsed < 3*ClaimTimeout && violation != nil; elapsed += retryInterval {
		claimant.startClaim(7, 8)
		claimant.answerPoll()
		for _, holder := range []*reportingNode{current, previous} {
			holder.setLocked(7, holder == current)
			holder.setLocked(8, holder == current && elapsed >= secondLockDelay)
			holder.answerPoll()
		}
		if len(claimant.grant.ids) == 2 {
			violation = nil
		}
		current, previous = previous, current
		fixture.advanceTime(retryInterval)
	}
	bugtest.ExpectFailure(t, "journal/bugs/overlapping-locks-exceed-claim-timeout.md", violation)
}

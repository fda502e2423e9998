package ordering

import (
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/proof"
)

// checkReplacement limits how fast log keys retire, on which the parties' trust period rests. It may read the
// archive, so it runs outside the consensus core. A change names its predecessor, so no other can precede it meanwhile.
func (service *logNode) checkReplacement(change *proof.ConfigChange) error {
	history := service.store.Membership()
	if change.Action.ReplaceLogNode == nil || history.Latest().HasApplied(change) {
		return nil
	}
	next, err := history.Latest().Apply(change)
	if err != nil && !service.status.Load().AcceptsRequests {
		return nil // A follower may lack the predecessor. The core redirects the client.
	} else if err != nil {
		return err
	}
	return anchor.CheckReplacement(history, next, service.ReadWallClock(), func(height proof.Height) (proof.Timestamp, error) {
		header, err := service.store.ReadHeader(height)
		return header.Timestamp, err
	})
}

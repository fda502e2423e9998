package ordering

import (
	"context"

	"github.com/vinterhall/vinterdb/proof"
)

// checkActivation returns an error if change is an approved activation of a format version that would stop the
// network. It blocks for at most the timeout of a status request.
func (service *logNode) checkActivation(change *proof.ConfigChange) error {
	if version := change.Action.ActivateFormat; version != nil {
		// The consensus core answers a change that is invalid or already ordered.
		if _, err := service.store.Membership().Latest().Apply(change); err == nil {
			return service.runtime.CheckFormatSupport(context.Background(), *version)
		}
	}
	return nil
}

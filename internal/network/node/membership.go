package node

import (
	"net/http"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

// ServeMembership registers the HTTP endpoint that lists the configuration changes in store.
func (runtime *Runtime) ServeMembership(store *ledger.Store) {
	runtime.HandleHTTP("GET "+httpapi.MembershipPath, httpapi.ScopeStatus, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		state := httpapi.MembershipResponse{Changes: []*proof.ConfigChange{}, PublicKey: runtime.Self.PublicKey}
		if checkpoint := store.Checkpoint(); checkpoint != nil {
			state.Head = checkpoint.LogHead
		} else if height := store.CommittedHeight(); height > 0 {
			// Store.Rewind removes the checkpoint with the abandoned batches. The remaining batches are still committed.
			root, err := store.RootAt(height)
			if err != nil {
				httpapi.WriteError(response, http.StatusInternalServerError, err)
				return
			}
			state.Head = proof.LogHead{Epoch: store.Membership().At(height).Epoch, Height: height, Root: root}
		}
		for _, applied := range store.Membership().TruncateAfter(state.Head.Height).Changes() {
			state.Changes, state.LastChangeHeight = append(state.Changes, applied.Change), applied.Height
		}
		httpapi.WriteJSON(response, http.StatusOK, state)
	}))
}

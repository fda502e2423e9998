package httpapi

import "github.com/vinterhall/vinterdb/proof"

// MembershipPath is the HTTP path of a MembershipResponse.
const MembershipPath = "/v1/membership"

// MembershipResponse is the body of GET /v1/membership: a node's checkpoint and the changes under it.
type MembershipResponse struct {
	// Head is that of the checkpoint. Without one, it is that of the committed batches, with Term 0.
	Head    proof.LogHead         `json:"head"`
	Changes []*proof.ConfigChange `json:"changes"`
	// LastChangeHeight is the height of the last of Changes, or 0.
	LastChangeHeight proof.Height `json:"last_change_height"`
	// PublicKey is the key that the node has loaded, which its key file may no longer hold.
	PublicKey proof.PublicKey `json:"public_key,omitzero"`
}

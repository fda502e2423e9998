package transport

import "github.com/vinterhall/vinterdb/proof"

// ResetMembership is SetMembership for a fork recovery, whose membership need not be newer than the abandoned one.
func (endpoint *Endpoint) ResetMembership(membership *proof.Membership) {
	endpoint.updatePeers(func() { endpoint.membership.Store(membership) })
}

package replica

import "github.com/vinterhall/vinterdb/internal/txn/keyring"

// Keyring implements engine.Node. The node has no reader key, so it neither reads nor writes confidential values.
func (r *replica) Keyring() *keyring.Keyring { return nil }

package sqltest

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/internal/txn/keyring/keyringtest"
)

// Keyring implements engine.Node.
func (simulated *Node) Keyring() *keyring.Keyring { return simulated.keyring }

// publishKeysBefore publishes the parties' reader keys if body declares a confidential column. Real nodes do so when they start,
// which would shift the positions in all tests.
func (network *Network) publishKeysBefore(encodedBody []byte) {
	body, err := txbody.Decode(encodedBody)
	if err != nil || !slices.ContainsFunc(body.Commands, declaresConfidentialColumn) {
		return
	}
	network.mutex.Lock()
	defer network.mutex.Unlock()
	keyringtest.PublishKeys(network.t, network.Replay)
}

func declaresConfidentialColumn(command txbody.Command) bool {
	switch command := command.(type) {
	case txbody.CreateTable:
		return command.Schema.HasConfidentialColumns()
	case txbody.AlterTable:
		return command.Schema.HasConfidentialColumns()
	}
	return false
}

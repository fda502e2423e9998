// Package keyringtest gives the parties of an in-process ledger their keyrings.
package keyringtest

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
)

// GetSecret returns the usual secret of party in tests.
func GetSecret(party proof.PartyID) []byte {
	return bytes.Repeat([]byte{byte(party)}, account.SecretSize)
}

// New returns the keyring of a node that has just started.
func New(ledger *replaytest.Ledger, payloads payload.Reader, party proof.PartyID, secret []byte) *keyring.Keyring {
	return keyring.New(keyring.Config{
		Party: party, Secret: requestrecord.NewCipher(party, secret), Store: ledger.Store, Payloads: payloads, Now: ledger.GetNow,
		GetMembership: func() *proof.Membership { return ledger.History.Latest() },
		CommitCommand: func(_ context.Context, command txbody.Command) (uint64, error) {
			outcome := ledger.Commit(party, &txbody.Body{Commands: []txbody.Command{command}})
			if !outcome.IsCommitted() {
				return 0, fmt.Errorf("%T aborted: %s %s", command, outcome.Code, outcome.Detail)
			}
			return outcome.AffectedRows, nil
		},
	})
}

// PublishKeys publishes a key under GetSecret for each party that has none.
func PublishKeys(t testing.TB, ledger *replaytest.Ledger) {
	for _, party := range ledger.History.Latest().Parties {
		keys := New(ledger, nil, party.ID, GetSecret(party.ID))
		if newest, _, err := keys.GetNewestKey(t.Context()); assert.NoError(t, err) && newest.Number == 0 {
			assert.NoError(t, keys.PublishKey(t.Context(), 1))
		}
	}
}

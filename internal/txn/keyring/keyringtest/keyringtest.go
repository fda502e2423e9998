// Package keyringtest gives the parties of an in-process ledger their keyrings.
package keyringtest

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
)

// GetSecret returns the usual secret of party in tests.
func GetSecret(party proof.PartyID) []byte {
	return bytes.Repeat([]byte{byte(party)}, account.SecretSize)
}

// Origin implements keyring.Origin.
type Origin struct {
	Ledger *replaytest.Ledger
	Party  proof.PartyID
	// ClockOffset is added to the log's clock to give the node's.
	ClockOffset time.Duration
}

// CommitKeyCommand implements keyring.Origin.
func (origin *Origin) CommitKeyCommand(_ context.Context, command txbody.Command) (uint64, error) {
	outcome := origin.Ledger.Commit(origin.Party, &txbody.Body{Commands: []txbody.Command{command}})
	if !outcome.IsCommitted() {
		return 0, fmt.Errorf("%T aborted: %s %s", command, outcome.Code, outcome.Detail)
	}
	return outcome.AffectedRows, nil
}

// GetTimes implements keyring.Origin for a ledger that has been idle since the epoch.
func (origin *Origin) GetTimes() (ledgerTime, clockTime proof.Timestamp) {
	return 0, origin.Ledger.GetNow().Add(origin.ClockOffset)
}

// AdvanceLedgerTime implements keyring.Origin. It adds no batch, which would shift the heights in tests.
func (origin *Origin) AdvanceLedgerTime(context.Context, proof.Timestamp) (proof.Timestamp, error) {
	return origin.Ledger.GetNow(), nil
}

// NewKeyring returns the keyring of a node that has just started.
func (origin *Origin) NewKeyring(payloads payload.Reader, secret []byte) *keyring.Keyring {
	return keyring.New(keyring.Config{
		Party: origin.Party, Secret: requestrecord.NewCipher(origin.Party, secret), Store: origin.Ledger.Store, Payloads: payloads, Origin: origin,
		Erasures:      erasure.NewTracker(origin.Ledger.Store, nil, func() *proof.MembershipHistory { return origin.Ledger.History }),
		GetMembership: func() *proof.Membership { return origin.Ledger.History.Latest() },
	})
}

// New is Origin.NewKeyring for a node with the log's clock.
func New(ledger *replaytest.Ledger, payloads payload.Reader, party proof.PartyID, secret []byte) *keyring.Keyring {
	return (&Origin{Ledger: ledger, Party: party}).NewKeyring(payloads, secret)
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

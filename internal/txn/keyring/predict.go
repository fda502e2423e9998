package keyring

import (
	"context"

	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/proof"
)

// PredictAbort is replay.PredictAbort for a transaction of the party.
//
// A rule on LEDGER_TIME() must hold by the node's clock, and also at a time that the ledger has reached. The clock alone could
// be ahead of the log's, which would publish a key before its deadline. An idle ledger's time is old, so this may advance it.
func (keyring *Keyring) PredictAbort(ctx context.Context, body []byte, attachments []proof.Attachment) (*proof.Outcome, error) {
	config := &keyring.config
	transaction := &proof.Transaction{Party: config.Party, Body: body, Attachments: attachments}
	predictAt := func(timestamp proof.Timestamp) (*proof.Outcome, bool, error) {
		return replay.PredictAbort(ctx, config.Store, config.GetMembership(), timestamp, transaction)
	}
	ledgerTime, clockTime := config.Origin.GetTimes()
	outcome, dependsOnTime, err := predictAt(max(ledgerTime, clockTime))
	if err != nil || !dependsOnTime || clockTime <= ledgerTime {
		return outcome, err
	}
	if outcome, _, err = predictAt(ledgerTime); outcome == nil || err != nil {
		return outcome, err
	} else if ledgerTime, err = config.Origin.AdvanceLedgerTime(ctx, clockTime); err != nil {
		return nil, err
	}
	outcome, _, err = predictAt(ledgerTime)
	return outcome, err
}

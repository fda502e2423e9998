package replay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestAttachmentsAreLimitedAndMetered(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{})
	commit := func(party proof.PartyID, attachments ...proof.Attachment) proof.Outcome {
		transaction := replaytest.NewTransaction(party, txbody.NewPartyRecordBody(party, "record", []byte("value")))
		transaction.Attachments = attachments
		return ledger.CommitTransaction(transaction).Outcome
	}
	payload, witness := proof.Attachment{Kind: proof.AttachmentPayload, Length: 1000}, proof.Attachment{Kind: proof.AttachmentWitness, Length: 1000}
	ledger.RequireCommitted(commit(1, payload))
	ledger.RequireCommitted(commit(2, witness))
	require.EqualValues(t, 1048, readUsage(t, ledger, 1).StoredBytes-readUsage(t, ledger, 2).StoredBytes)

	requireAbort(t, proof.OutcomeMalformed, "kind of an attachment", commit(1, witness, payload, witness))
	requireAbort(t, proof.OutcomeMalformed, "kind of an attachment", commit(1, proof.Attachment{Kind: 3, Length: 1}))
	limits := ledger.Genesis.Limits
	witness.Length = uint32(limits.MaxTransactionBytes - proof.AttachmentOverheadBytes)
	requireAbort(t, proof.OutcomeLimitExceeded, "max_transaction_bytes", commit(1, witness))
	witness.Length = uint32(limits.MaxSubmissionBytes)
	requireAbort(t, proof.OutcomeSubmissionRejected, "size", commit(1, witness))
	requireReproducible(t, ledger, 1)
}

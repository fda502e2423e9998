package partynode

import (
	"context"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// AttachWitness adds the cold data that replay will read for transaction, as far as the size limit allows. now is the ledger's time.
// After an error the transaction must not be submitted, because this party's replay would wait for the same data.
func (partyNode *Node) AttachWitness(ctx context.Context, membership *proof.Membership, now proof.Timestamp, transaction *proof.Transaction) error {
	replayer := partyNode.replayer.Load()
	if replayer == nil || !membership.Rules().HasAttachments() {
		return nil
	}
	usedBytes := len(transaction.Body) + proof.CountAttachmentBytes(transaction.Attachments) + proof.AttachmentOverheadBytes
	content, err := replayer.BuildWitness(ctx, membership, now, transaction, membership.Limits.MaxTransactionBytes-usedBytes)
	if err != nil {
		return fmt.Errorf("read the rows that the commit needs: %w", err)
	} else if len(content) > 0 {
		transaction.Attachments = append(slices.Clip(transaction.Attachments), proof.NewAttachment(proof.AttachmentWitness, content))
	}
	return nil
}

func (partyNode *Node) registerWitnessMetrics() {
	runtime := partyNode.runtime
	runtime.RegisterCounter("witness_bytes_total", "Size of the witnesses that replay has received.", func() uint64 { return partyNode.State.GetWitnessCounts().Bytes })
	runtime.RegisterCounter("witness_entries_total", "Versions and index leaves that this node has verified in witnesses.", func() uint64 { return partyNode.State.GetWitnessCounts().AcceptedEntries })
	runtime.RegisterCounter("witness_ignored_entries_total", "Entries of witnesses that were false, or of no use to this node.", func() uint64 { return partyNode.State.GetWitnessCounts().IgnoredEntries })
}

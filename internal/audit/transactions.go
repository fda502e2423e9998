package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
)

// ProveTransactions proves all transactions in a range of heights, with their outcomes.
func (prover *Prover) ProveTransactions(ctx context.Context, query Query) (*claim.TransactionsDocument, error) {
	return buildRangeDocument(ctx, prover, &query, func(builder *builder, start claim.RangeStart) *claim.TransactionsDocument {
		memberships := builder.Ledger.Membership()
		if query.Party != "" && !memberships.TruncateAfter(builder.statement.LastHeight-1).ListPartyNames().HasName(query.Party) {
			builder.recordError(fmt.Errorf("%w: party=%q", ErrNotFound, query.Party))
		}
		document := &claim.TransactionsDocument{Anchor: builder.proveAnchor(claim.TypeTransactions, 2), RangeStart: start, Party: query.Party}
		document.Statement = memberships.ProveMembership(builder.statement)
		builder.omitTrustedChanges(&document.Statement)
		for height := start.FromHeight; height <= document.Height && builder.err == nil; height++ {
			document.Batches = append(document.Batches, builder.proveAllTransactions(height))
		}
		return document
	})
}

func (builder *builder) proveAllTransactions(height proof.Height) claim.BatchTransactions {
	// The approximate size of the fixed members of a header or transaction, before hexadecimal encoding.
	const headerBytes, transactionBytes = 300, 70
	proven := claim.BatchTransactions{HeaderProof: builder.proveHeader(height)}
	builder.chargeBytes(headerBytes, 2*len(proven.LogPath))
	if proven.Header.TransactionCount == 0 {
		return proven
	}
	batch, batchErr := builder.Ledger.ReadBatch(height)
	result, resultErr := builder.State.ReadResult(height)
	resultProof, proofErr := proveResult(builder.State, height, builder.statement.LastHeight)
	if builder.recordError(cmp.Or(batchErr, resultErr, proofErr)) {
		return proven
	}
	proven.Result = &resultProof
	for _, submission := range batch.Submissions {
		for _, transaction := range submission.Transactions {
			summary := transaction.Summarize()
			// An alias would keep the whole batch in memory.
			summary.IdempotencyKey = slices.Clone(summary.IdempotencyKey)
			builder.chargeBytes(transactionBytes+len(summary.IdempotencyKey)+len(summary.User), 0)
			proven.Transactions = append(proven.Transactions, summary)
		}
	}
	for _, outcome := range result.Outcomes {
		proven.Outcomes = outcome.Append(proven.Outcomes)
	}
	builder.chargeBytes(len(proven.Outcomes), 0)
	return proven
}

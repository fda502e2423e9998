package importer

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/client"
)

const (
	// fenceFallbackDelay is the time after which a transaction repeats its unfinished fences on its own connection, one
	// at a time. The node may refuse further connections for as long as the open chunks hold theirs.
	fenceFallbackDelay = time.Second
	fencePollInterval  = 10 * time.Millisecond
)

// fenceResult is zero if the key is fenced and has not committed.
type fenceResult struct {
	receipt *client.Receipt
	err     error
}

// fenceOtherCandidates fences the keys of the transactions with which a run that splits the chunk differently would insert
// row rows.start. If one has committed, it returns that receipt and the end of its rows.
//
// Every attempt calls it between its last INSERT and its COMMIT. A fence aborts the attempts that set their key before it,
// so the later of two attempts' fences either aborts the other attempt or returns its receipt.
func (l *loader) fenceOtherCandidates(ctx context.Context, transaction *client.Transaction, rows keyedRange) (committed *client.Receipt, end int, _ error) {
	if !l.hasKeylessRow || l.options.UpdatesExisting { // Unique keys reject a second copy, and updates share no idempotency keys.
		return nil, 0, nil
	}
	candidates := slices.DeleteFunc(l.keys.listCandidates(rows.chunk, rows.start), func(candidate keyedRange) bool { return candidate.key == rows.key })
	var group sync.WaitGroup
	defer group.Wait()
	pooledContext, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make([]chan fenceResult, len(candidates))
	for index, candidate := range candidates {
		results[index] = make(chan fenceResult, 1)
		group.Go(func() {
			receipt, err := l.db.ResolveKey(pooledContext, candidate.key)
			if errors.Is(err, client.ErrNotCommitted) {
				err = nil
			}
			results[index] <- fenceResult{receipt, err}
		})
	}
	fallbackTime := time.Now().Add(fenceFallbackDelay)
	for index, candidate := range candidates {
		if receipt, err := waitForFence(ctx, transaction, candidate.key, results[index], fallbackTime); err != nil {
			return nil, 0, err
		} else if receipt != nil && committed == nil {
			committed, end = receipt, candidate.end
		}
	}
	return committed, end, nil
}

// waitForFence returns the receipt of key, or nil once key is fenced. The answer comes from pooledResult or,
// from fallbackTime on, from the connection of transaction.
func waitForFence(ctx context.Context, transaction *client.Transaction, key string, pooledResult <-chan fenceResult, fallbackTime time.Time) (*client.Receipt, error) {
	for {
		var pooled fenceResult
		select {
		case pooled = <-pooledResult:
			if pooled.err == nil {
				return pooled.receipt, nil
			}
		case <-time.After(max(time.Until(fallbackTime), fencePollInterval)):
		}
		var answer []byte
		switch err := transaction.QueryRow(ctx, "SELECT LEDGER_OUTCOME(?)", key).Scan(&answer); {
		case err != nil:
			return nil, err
		case string(answer) == "not_committed":
			return nil, nil
		case string(answer) != "pending":
			receipt := &client.Receipt{JSON: answer}
			return receipt, json.Unmarshal(answer, receipt)
		case pooled.err != nil:
			return nil, pooled.err
		}
	}
}

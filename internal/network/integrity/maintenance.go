package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	defaultScrubMiBPerSecond = 4
	// scrubBatchOverheadBytes is charged for each batch, for the reads and hashes of its tree path.
	scrubBatchOverheadBytes = 8 << 10
	scrubStepInterval       = 250 * time.Millisecond
	// The pause after a pass is scrubPauseFactor times its duration, within these bounds.
	scrubPauseFactor = 20
	minScrubPause    = 15 * time.Second
	maxScrubPause    = time.Hour

	scrubCursorFileName     = "ledger-scrub"
	scrubCursorSaveInterval = time.Minute
	repairRetryDelay        = time.Second

	// maxUnsealedBytes bounds the batches that a verifier copies when it joins from this verifier's inventory.
	maxUnsealedBytes = 512 << 20
)

var scrubCursorFormat = durable.Format{Name: "vinterdb ledger scrub cursor", Version: 1}

// MaintainLedger runs until ctx ends or the store fails. It rehashes the stored ledger over and over
// at the configured rate, raises an alarm on damage and repairs it from a peer, and seals and
// archives old segments up to getMaxSealedHeight. isReplayLagging is as for pacing.ExtendPause.
func MaintainLedger(ctx context.Context, runtime *node.Runtime, store *ledger.Store, getMaxSealedHeight func() proof.Height, isReplayLagging func() bool) error {
	scrubber := &scrubber{runtime: runtime, store: store, isReplayLagging: isReplayLagging}
	runtime.RegisterCounter("ledger_scrubbed_batches_total", "Stored batches that the scrub has rehashed.", scrubber.scrubbedCount.Load)
	runtime.RegisterCounter("ledger_repaired_batches_total", "Damaged batches that were fetched again from a peer.", scrubber.repairedCount.Load)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return scrubber.run(ctx) })
	group.Go(func() error { return runtime.MaintainArchive(ctx) })
	if age, isEnabled := chooseSealingAge(runtime); isEnabled {
		group.Go(func() error { return sealPeriodically(ctx, runtime, store, age, getMaxSealedHeight) })
	}
	return group.Wait()
}

func chooseSealingAge(runtime *node.Runtime) (age time.Duration, isEnabled bool) {
	hasRetention, dayCount := runtime.Retention != nodeconfig.RetainAll, runtime.Config.Storage.ArchiveAfterDays
	switch {
	case hasRetention && runtime.Self.Role == proof.RoleReplica: // It deletes old segments instead.
		return 0, false
	case dayCount > 0:
		return time.Duration(min(dayCount, math.MaxUint16)) * 24 * time.Hour, true
	}
	return time.Duration(runtime.Retention), hasRetention || runtime.Config.Storage.MaxLocalMiB != 0
}

// sealPeriodically only logs a failure: the segments stay as they are, and the node keeps working.
func sealPeriodically(ctx context.Context, runtime *node.Runtime, store *ledger.Store, age time.Duration, getMaxHeight func() proof.Height) error {
	for {
		if err := notify.Sleep(ctx, runtime.ChoosePassInterval()); err != nil {
			return err
		}
		err := store.SealBefore(ctx, proof.NewTimestamp(runtime.Now().Add(-age)), getMaxHeight())
		if err == nil && runtime.Self.Role == proof.RoleVerifier && runtime.Config.Storage.MaxLocalMiB > 0 && runtime.Archive.IsRemote() {
			var height proof.Height
			if height, err = store.FindHeightBeforeTail(maxUnsealedBytes); err == nil && height > store.PackedHeight() {
				err = store.SealBefore(ctx, math.MaxInt64, min(height, getMaxHeight()))
			}
		}
		if excessHeight := runtime.GetExcessHeight(); err == nil && excessHeight > 0 {
			err = store.SealBefore(ctx, math.MaxInt64, excessHeight) // getMaxHeight may advance only once the node has space again.
		}
		if err != nil && ctx.Err() == nil {
			runtime.Logger.Error("seal ledger segments", "error", err)
		}
	}
}

type scrubber struct {
	runtime                      *node.Runtime
	store                        *ledger.Store
	isReplayLagging              func() bool
	scrubbedCount, repairedCount atomic.Uint64
}

func (scrubber *scrubber) run(ctx context.Context) error {
	runtime := scrubber.runtime
	bytesPerStep := cmp.Or(runtime.Config.Storage.ScrubMiBPerSecond, defaultScrubMiBPerSecond) << 20 / int(time.Second/scrubStepInterval)
	// The cursor lets a pass that takes days survive restarts. Without it the pass starts at height 1.
	cursorPath, cursorSavedAt := runtime.GetDataPath(scrubCursorFileName), time.Now()
	savedCursor, _ := scrubCursorFormat.ReadFile(runtime.FS, cursorPath)
	reader := canon.NewReader(savedCursor)
	height := proof.Height(reader.ReadUint64())

	var passDuration time.Duration
	for timer := time.NewTimer(scrubStepInterval); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case damagedHeight := <-scrubber.store.DamageReports():
			if _, err := scrubber.scrubBatch(ctx, damagedHeight); err != nil {
				return err
			}
			continue
		case <-timer.C:
		}
		height = max(height, scrubber.store.PrunedHeight())
		for byteCount := 0; byteCount < bytesPerStep && height < scrubber.store.CheckpointHeight(); height++ {
			encodedSize, err := scrubber.scrubBatch(ctx, height+1)
			if err != nil {
				return err
			}
			byteCount += encodedSize + scrubBatchOverheadBytes
		}
		delay := pacing.ExtendPause(scrubStepInterval, scrubber.isReplayLagging)
		passDuration += scrubStepInterval
		if height >= scrubber.store.CheckpointHeight() {
			delay, height, passDuration = min(max(scrubPauseFactor*passDuration, minScrubPause), maxScrubPause), 0, 0
		} else if time.Since(cursorSavedAt) >= scrubCursorSaveInterval {
			if err := scrubCursorFormat.WriteFile(runtime.FS, cursorPath, canon.AppendUint64(nil, height)); err != nil {
				return err
			}
			cursorSavedAt = time.Now()
		}
		timer.Reset(delay)
	}
}

// scrubBatch verifies the batch at height. If it is damaged, scrubBatch returns once it is repaired.
func (scrubber *scrubber) scrubBatch(ctx context.Context, height proof.Height) (encodedSize int, err error) {
	runtime, checkpoint := scrubber.runtime, scrubber.store.Checkpoint()
	if checkpoint == nil || height > checkpoint.Height {
		return 0, nil
	}
	encodedSize, err = scrubber.store.VerifyBatch(height, checkpoint)
	if errors.Is(err, archive.ErrUnavailable) {
		return 0, nil
	}
	scrubber.scrubbedCount.Add(1)
	if !errors.Is(err, durable.ErrCorrupt) {
		return encodedSize, err
	}
	if err := raiseLedgerAlarm(runtime, checkpoint.Height, err); err != nil {
		return 0, err
	}
	firstHeight := height
	// Damage tends to be contiguous, so one connection repairs batches up to the next intact one.
	repairBatches := func(fetcher relay.Fetcher) error {
		for ; height <= checkpoint.Height; height++ {
			if _, err := scrubber.store.VerifyBatch(height, checkpoint); !errors.Is(err, durable.ErrCorrupt) {
				break
			}
			batch, hashes, err := fetcher.FetchBatch(height)
			if err == nil {
				err = scrubber.store.RepairBatch(batch, checkpoint, hashes)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	for {
		err := fetchFromAnyPeer(ctx, runtime, checkpoint.LogHead, repairBatches)
		if err == nil {
			err = scrubber.store.SyncRepairs()
			scrubber.repairedCount.Add(uint64(height - firstHeight))
			runtime.Logger.Info("repaired the ledger", "first_height", firstHeight, "last_height", height-1)
			return encodedSize, err
		}
		runtime.Logger.Warn("repair the ledger", "height", height, "error", err)
		if err := scrubber.store.Err(); err != nil {
			return 0, err
		}
		if err := notify.Sleep(ctx, repairRetryDelay); err != nil {
			return 0, err
		}
	}
}

// raiseLedgerAlarm takes the current height, so that new damage raises the alarm again after an acknowledgement.
func raiseLedgerAlarm(runtime *node.Runtime, currentHeight proof.Height, cause error) error {
	return runtime.Alarms.Raise(alarmstore.Alarm{Kind: alarmstore.KindCorruptLedger, Subject: runtime.Self.Name, Height: currentHeight, Message: fmt.Sprintf(
		"The ledger stored on %s was edited or damaged. The node withholds the batch and fetches it again from a peer. Cause: %v", runtime.Self.Name, cause)}, nil)
}

// FetchFallbackRecords passes the batch at height and some later sealed ones from a peer to ledger.Store.AddFallbackRecord.
func FetchFallbackRecords(ctx context.Context, runtime *node.Runtime, store *ledger.Store, height proof.Height) error {
	const maxBytes = 4 << 20
	checkpoint, byteCount := store.Checkpoint(), 0
	if checkpoint == nil || checkpoint.Height < height {
		return fmt.Errorf("no checkpoint covers height=%d", height)
	}
	// A pruned replica node would pass the request on to its verifier.
	peers := slices.DeleteFunc(listPeers(runtime), func(peer proof.Node) bool { return peer.Role == proof.RoleReplica })
	return fetchFromPeers(ctx, runtime, peers, checkpoint.LogHead, func(fetcher relay.Fetcher) error {
		return fetcher.VisitBatches(height, func(batch *proof.Batch) (needsMore bool) {
			store.AddFallbackRecord(batch)
			height, byteCount = height+1, byteCount+len(batch.Encoded)
			return byteCount < maxBytes && store.IsSealed(height)
		})
	})
}

// fetchFromAnyPeer runs use against one peer after another, those of the node's own party first,
// until it succeeds.
func fetchFromAnyPeer(ctx context.Context, runtime *node.Runtime, head proof.LogHead, use func(relay.Fetcher) error) error {
	return fetchFromPeers(ctx, runtime, listPeers(runtime), head, use)
}

func listPeers(runtime *node.Runtime) []proof.Node {
	var siblings, others []proof.Node
	for peer := range runtime.Endpoint.Membership().Nodes() {
		if peer.Party != runtime.Self.Party {
			others = append(others, peer)
		} else if peer.ID != runtime.Self.ID {
			siblings = append(siblings, peer)
		}
	}
	return slices.Concat(siblings, others)
}

func fetchFromPeers(ctx context.Context, runtime *node.Runtime, peers []proof.Node, head proof.LogHead, use func(relay.Fetcher) error) error {
	err := errors.New("the membership has no other node")
	for _, peer := range peers {
		if err = relay.CallFetcher(ctx, runtime.Endpoint, peer, head, use); err == nil || ctx.Err() != nil {
			return err
		}
	}
	return fmt.Errorf("no peer served the log with height=%d and root=%s; last error: %w", head.Height, head.Root, err)
}

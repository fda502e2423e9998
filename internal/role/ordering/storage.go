package ordering

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// Names inside the data directory.
const (
	ledgerDirectoryName = node.LedgerDirectoryName
	hardStateFileName   = "raft-state"
)

var hardStateFormat = durable.Format{Name: "vinterdb raft state", Version: 1}

func newLedgerOptions(fileSystem vfs.FS, config nodeconfig.Config, genesis *proof.Genesis, sealed *archive.Archive) ledger.Options {
	return ledger.Options{
		FS: fileSystem, Directory: fileSystem.PathJoin(config.DataDirectory, ledgerDirectoryName), Archive: sealed,
		ArchiveDirectory: config.Storage.ArchiveDirectory, Genesis: genesis, SyncsEachBatch: true, DefersSmallWrites: true,
	}
}

func openLedger(runtime *node.Runtime) (*ledger.Store, error) {
	// The commit that starts a segment waits for two more syncs.
	const minSegmentBytes = 4 << 20
	options := newLedgerOptions(runtime.FS, runtime.Config, runtime.Genesis, runtime.Archive)
	if runtime.Retention != nodeconfig.RetainAll {
		options.SegmentBytes = max(runtime.Retention.ChooseLedgerSegmentBytes(), minSegmentBytes)
	}
	return ledger.Open(options)
}

// getMaxSealedHeight keeps the headers local that consensus reads for its own decisions: those from the checkpoint on,
// and the last ones that each start a term.
func (service *logNode) getMaxSealedHeight() proof.Height {
	const localBatchCount = 64
	return max(service.store.CheckpointHeight(), localBatchCount) - localBatchCount
}

func appendHardState(buffer []byte, state consensus.HardState) []byte {
	return canon.AppendUint32(canon.AppendUint64(buffer, state.Term), state.Vote)
}

func readHardState(reader *canon.Reader) consensus.HardState {
	return consensus.HardState{Term: reader.ReadUint64(), Vote: proof.NodeID(reader.ReadUint32())}
}

// loadHardState returns the zero state if the file at path does not exist.
func loadHardState(fileSystem vfs.FS, path string) (consensus.HardState, error) {
	payload, err := hardStateFormat.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return consensus.HardState{}, nil
	} else if err != nil {
		return consensus.HardState{}, err
	}
	reader := canon.NewReader(payload)
	state := readHardState(&reader)
	return state, reader.Finish()
}

type syncRequest struct {
	mark       consensus.HighWaterMark
	storesMark bool
}

func (service *logNode) StartSync(mark consensus.HighWaterMark, storesMark bool) {
	service.syncRequests <- syncRequest{mark, storesMark}
}

// runSyncs performs the disk syncs. Its first error stops the node: after a failed sync the content of
// the disk is unknown, so nothing that waits for it may be acknowledged.
func (service *logNode) runSyncs(ctx context.Context) error {
	var storedState consensus.HardState
	refreshTicker := time.NewTicker(markRefreshInterval)
	defer refreshTicker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-refreshTicker.C:
			service.marks.refresh()
		case request := <-service.syncRequests:
			if state := request.mark.HardState; state != storedState {
				path := service.runtime.GetDataPath(hardStateFileName)
				if err := hardStateFormat.WriteFile(service.runtime.FS, path, appendHardState(nil, state)); err != nil {
					return fmt.Errorf("store term=%d and the vote: %w", state.Term, err)
				}
				storedState = state
			}
			// The goroutines that send the batch to the followers are queued behind this one, and would wait
			// for another thread to wake while this one blocks in the kernel.
			runtime.Gosched()
			start := time.Now()
			if err := service.log.Sync(); err != nil {
				return err
			}
			service.syncDuration.Observe(time.Since(start).Seconds())
			if request.storesMark {
				if err := service.marks.store(request.mark); err != nil {
					return err
				}
			}
			service.update((*consensus.Node).CompleteSync)
		}
	}
}

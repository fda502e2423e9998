package hashindex

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	updateInterval = 50 * time.Millisecond
	syncInterval   = 10 * time.Second
	// batchesPerStep bounds the batches that are added under one hold of the mutex.
	batchesPerStep = 1024
	// allPartiesScope ends a request for pruned candidates. A release that indexes only its own party refuses such a request.
	allPartiesScope = 1
)

// IndexerConfig configures OpenIndexer.
type IndexerConfig struct {
	FS        vfs.FS
	Directory string
	Ledger    *ledger.Store
	// IsPrunable allows Prune.
	IsPrunable bool
	// History reaches Indexer.ServeHistory of the same party, on a ledger that is not pruned.
	History readthrough.Source
	// FindArchived, if set, searches the heights up to ArchivedHeight, and those of later calls of DiscardArchived.
	FindArchived   func(proof.Hash) ([]proof.Position, error)
	ArchivedHeight proof.Height
	// OnDamage is called before a damaged index is rebuilt from the ledger.
	OnDamage func(error)
}

// Indexer keeps an Index current with a ledger. It is safe for concurrent use.
type Indexer struct {
	config IndexerConfig
	mutex  sync.Mutex
	index  *Index
	// lastArchivedHeight belongs to the caller of DiscardArchived.
	lastArchivedHeight proof.Height
}

// OpenIndexer opens or creates the index.
func OpenIndexer(config IndexerConfig) (*Indexer, error) {
	indexer := &Indexer{config: config}
	err := indexer.rebuildIfDamaged(indexer.openIndex())
	// A recovery may replace the batches that the ledger has lost, and a rebuilt state starts without base runs.
	if err == nil && (indexer.index.Height() > config.Ledger.Height() || indexer.index.archivedHeight > config.ArchivedHeight || indexer.index.Height() < config.ArchivedHeight) {
		err = indexer.resetIndex()
	}
	if err != nil {
		return nil, fmt.Errorf("open the index of transaction hashes: %w", err)
	}
	return indexer, nil
}

func (indexer *Indexer) openIndex() error {
	index, err := Open(indexer.config.FS, indexer.config.Directory, DefaultRunLength)
	if err != nil {
		return err
	}
	if indexer.config.IsPrunable || indexer.config.ArchivedHeight > 0 {
		index.AllowDiscards()
	}
	if archivedHeight := indexer.config.ArchivedHeight; index.Height() == 0 {
		index.SkipTo(archivedHeight)
		index.archivedHeight = archivedHeight
	}
	index.beforeSync, indexer.index = indexer.config.Ledger.Sync, index
	return nil
}

func (indexer *Indexer) resetIndex() error {
	if index := indexer.index; index != nil {
		index.failure = errors.Join(errIndexReplaced, index.Close())
	}
	if err := durable.RemoveDirectory(indexer.config.FS, indexer.config.Directory); err != nil {
		return err
	}
	return indexer.openIndex()
}

// rebuildIfDamaged starts an empty index if err reports damage, and otherwise returns err. It requires the mutex.
func (indexer *Indexer) rebuildIfDamaged(err error) error {
	if !errors.Is(err, durable.ErrCorrupt) && !errors.Is(err, durable.ErrUnsupportedVersion) {
		return err
	}
	indexer.config.OnDamage(fmt.Errorf("the index of transaction hashes: %w", err))
	return indexer.resetIndex()
}

// Close syncs the index and releases its files.
func (indexer *Indexer) Close() error {
	indexer.mutex.Lock()
	defer indexer.mutex.Unlock()
	return errors.Join(indexer.index.Sync(), indexer.index.Close())
}

// Run adds the ledger's batches until ctx ends or a write fails.
func (indexer *Indexer) Run(ctx context.Context) error {
	store := indexer.config.Ledger
	for syncTime := time.Now(); ; {
		indexer.mutex.Lock()
		previousHeight := indexer.index.Height()
		err := indexer.addBatches(store.Height())
		if err == nil && time.Since(syncTime) > syncInterval {
			syncTime, err = time.Now(), indexer.index.Sync()
		}
		height := indexer.index.Height()
		indexer.mutex.Unlock()
		if err == nil && height < previousHeight+batchesPerStep {
			err = notify.Sleep(ctx, updateInterval)
		}
		if err == nil {
			err = errors.Join(ctx.Err(), store.WaitForHeight(ctx, height+1))
		}
		if err != nil {
			return err
		}
	}
}

// addBatches stops early at a batch that it cannot read, which the ledger's scrub repairs. It requires the mutex.
func (indexer *Indexer) addBatches(lastHeight proof.Height) error {
	index, store := indexer.index, indexer.config.Ledger
	index.SkipTo(store.PrunedHeight())
	for lastHeight = min(lastHeight, index.Height()+batchesPerStep); index.Height() < lastHeight; {
		batch, _ := store.ReadBatch(index.Height() + 1)
		if batch == nil {
			break
		}
		if err := index.AddBatch(batch); err != nil {
			return indexer.rebuildIfDamaged(err)
		}
	}
	return nil
}

// FindCandidates is Index.FindCandidates for the batches that are neither pruned nor archived. isComplete says that it has searched
// those up to height.
func (indexer *Indexer) FindCandidates(hash proof.Hash, height proof.Height) (positions []proof.Position, isComplete bool, err error) {
	indexer.mutex.Lock()
	defer indexer.mutex.Unlock()
	if err := indexer.addBatches(height); err != nil {
		return nil, false, err
	}
	if positions, err = indexer.index.FindCandidates(hash); err != nil {
		if err = indexer.rebuildIfDamaged(err); err == nil {
			err = indexer.addBatches(height)
		}
		if err == nil {
			positions, err = indexer.index.FindCandidates(hash)
		}
	}
	return positions, indexer.index.Height() >= height, err
}

// FetchPrunedCandidates covers the batches that an earlier FindCandidates did not.
func (indexer *Indexer) FetchPrunedCandidates(hash proof.Hash) ([]proof.Position, error) {
	positions, err := indexer.findArchived(hash)
	height := indexer.config.Ledger.PrunedHeight()
	if height == 0 || err != nil {
		return positions, err
	}
	root, err := indexer.config.Ledger.RootAt(height)
	if err != nil {
		return nil, err
	}
	request := append(append(readthrough.Header{Height: height, Root: root}.NewRequest(), hash[:]...), allPartiesScope)
	err = indexer.config.History.Call(request, func(reply *canon.Reader) {
		for reply.Remaining() > 0 {
			positions = append(positions, proof.Position(reply.ReadUvarint()))
		}
	})
	slices.Sort(positions)
	return slices.Compact(positions), err
}

func (indexer *Indexer) findArchived(hash proof.Hash) ([]proof.Position, error) {
	if indexer.config.FindArchived == nil {
		return nil, nil
	}
	return indexer.config.FindArchived(hash)
}

// ServeHistory answers a request of FetchPrunedCandidates.
func (indexer *Indexer) ServeHistory(encodedRequest []byte) (reply []byte, _ error) {
	request := canon.NewReader(encodedRequest)
	header, err := readthrough.ReadHeader(&request, indexer.config.Ledger.RootAt)
	hash := proof.ReadHash(&request)
	if request.Remaining() > 0 && request.ReadUvarint() != allPartiesScope {
		return nil, errors.New("the request for a transaction hash has an unknown scope")
	}
	if err := errors.Join(err, request.Finish()); err != nil {
		return nil, err
	}
	positions, isComplete, err := indexer.FindCandidates(hash, header.Height)
	if err == nil && !isComplete {
		err = fmt.Errorf("the index of transaction hashes has not reached height=%d", header.Height)
	}
	archived, archiveErr := indexer.findArchived(hash)
	for _, position := range append(archived, positions...) {
		reply = canon.AppendUvarint(reply, position)
	}
	return reply, errors.Join(err, archiveErr)
}

// Prune deletes most entries of the ledger's pruned batches.
func (indexer *Indexer) Prune() error {
	height := indexer.config.Ledger.PrunedHeight()
	if height == 0 {
		return nil
	}
	header, err := indexer.config.Ledger.ReadHeader(height)
	if err != nil {
		return err
	}
	indexer.mutex.Lock()
	defer indexer.mutex.Unlock()
	return indexer.rebuildIfDamaged(indexer.index.DiscardBefore(header.NextPosition()))
}

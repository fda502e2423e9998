package state

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A pruned store passes the reads that it cannot answer to a complete one, so that no reader has to know about pruning.
// A request is a readthrough.Header with a result root, and uvarint arguments.
type requestKind byte

const (
	// requestDurableHeight has no arguments. The reply is the server's synced height.
	requestDurableHeight requestKind = iota + 1
	// requestRecords has a logID, a first index and a maximum count. The reply has at least one payload, as bytes.
	requestRecords
	// requestNode has a logID, a level and an index. The reply is the hash.
	requestNode
	// requestScan has a remoteScan. The reply has, per row, its index entry, version index and payload, and then a
	// bool that is true if the range may have more rows.
	requestScan
)

// logID is 1 + a table ID, or resultLogID.
type logID uint64

const resultLogID logID = 0

func (target *tableStore) getLogID() logID { return logID(target.id) + 1 }

func newRequest(base *basePoint, kind requestKind, arguments ...uint64) []byte {
	return readthrough.Header{Height: base.height, Root: base.resultRoot, Kind: byte(kind)}.NewRequest(arguments...)
}

// FetchDurableHeight returns the highest height up to maxHeight that Options.History holds durably. It fails unless
// that source has applied maxHeight with the same results.
func (store *Store) FetchDurableHeight(maxHeight proof.Height) (height proof.Height, _ error) {
	point, err := store.readBasePoint(maxHeight)
	if err != nil {
		return 0, err
	}
	err = store.options.History.Call(newRequest(point, requestDurableHeight), func(reply *canon.Reader) { height = proof.Height(reply.ReadUvarint()) })
	return min(height, maxHeight), err
}

func (store *Store) fetchRecord(log logID, index uint64) ([]byte, error) {
	first := index
	if log == resultLogID { // A snapshot reads back to the last complete result.
		first = max((index+1)/recordlog.GroupLength*recordlog.GroupLength, 1) - 1
	}
	return store.remoteRecords.Fetch(store.options.History, readthrough.RecordID{Log: uint64(log), Index: index}, first, func(first, maxCount uint64) []byte {
		return newRequest(store.base.Load(), requestRecords, uint64(log), first, maxCount)
	})
}

// readNode is log.ReadNode, also for pruned nodes.
func (store *Store) readNode(id logID, log *recordlog.Log, level uint8, index uint64) (proof.Hash, error) {
	hash, err := log.ReadNode(level, index)
	if errors.Is(err, recordlog.ErrPruned) {
		err = store.options.History.Call(newRequest(store.base.Load(), requestNode, uint64(id), uint64(level), index), func(reply *canon.Reader) { hash = proof.ReadHash(reply) })
	}
	return hash, err
}

// remoteScan is a scan at a pruned height.
type remoteScan struct {
	id     table.ID
	height proof.Height
	// bounds is the part of the range that has not been fetched.
	bounds             Range
	includesTombstones bool
	// rowLimit grows with each page, because many scans stop after a few rows.
	rowLimit uint64

	page    []remoteRow
	hasMore bool
}

type remoteRow struct {
	entry   overlay.Item
	payload []byte
}

func (target *tableStore) newRemoteScan(height proof.Height, bounds Range, includesTombstones bool) *remoteScan {
	const firstRowLimit = 8
	// Only a dropped table is read remotely above the base height, and it has not changed since.
	height = min(height, target.store.BaseHeight())
	return &remoteScan{id: target.id, height: height, bounds: bounds, includesTombstones: includesTombstones, rowLimit: firstRowLimit, hasMore: true}
}

func (scan *remoteScan) encodeRequest(base *basePoint) []byte {
	request := newRequest(base, requestScan, uint64(scan.id), uint64(scan.height), scan.rowLimit, uint64(scan.bounds.Index))
	for _, flag := range [...]bool{scan.includesTombstones, scan.bounds.IsReverse, scan.bounds.Upper != nil} {
		request = canon.AppendBool(request, flag)
	}
	return canon.AppendBytes(canon.AppendBytes(request, scan.bounds.Lower), scan.bounds.Upper)
}

func readRemoteScan(request *canon.Reader) remoteScan {
	scan := remoteScan{id: table.ID(request.ReadUvarint()), height: proof.Height(request.ReadUvarint()), rowLimit: request.ReadUvarint()}
	scan.bounds.Index = table.IndexID(request.ReadUvarint32())
	scan.includesTombstones, scan.bounds.IsReverse = request.ReadBool(), request.ReadBool()
	hasUpper, lower, upper := request.ReadBool(), request.ReadBytes(), request.ReadBytes()
	if len(lower) > 0 {
		scan.bounds.Lower = lower
	}
	if hasUpper {
		scan.bounds.Upper = append([]byte{}, upper...)
	}
	return scan
}

func (scan *remoteScan) fetchPage(store *Store, request []byte) error {
	const growthFactor, maxRowLimit = 8, 1 << 15
	scan.page = nil
	err := store.options.History.Call(request, func(reply *canon.Reader) {
		for reply.Remaining() > 1 {
			var row remoteRow
			row.entry.Key, row.entry.Version, row.payload = reply.ReadBytes(), reply.ReadUvarint(), reply.ReadBytes()
			scan.page = append(scan.page, row)
		}
		scan.hasMore = reply.ReadBool() && len(scan.page) > 0
	})
	if err != nil || !scan.hasMore {
		return err
	}
	scan.rowLimit = min(scan.rowLimit*growthFactor, maxRowLimit)
	if lastKey := scan.page[len(scan.page)-1].entry.Key; scan.bounds.IsReverse {
		scan.bounds.Upper = append([]byte{}, lastKey...)
	} else {
		scan.bounds.Lower = slices.Concat(lastKey, []byte{0})
	}
	return nil
}

// readRow reads the next row into reader and returns its index entry, or nil at the end.
func (scan *remoteScan) readRow(reader *versionReader) (*overlay.Item, error) {
	if len(scan.page) == 0 && scan.hasMore {
		store, advanced := reader.table.store, *scan
		request := scan.encodeRequest(store.base.Load())
		fetched, err := readthrough.RunCancelable(cmp.Or(reader.ctx, context.Background()), func() (*remoteScan, error) {
			return &advanced, advanced.fetchPage(store, request)
		})
		if err != nil {
			return nil, err
		}
		*scan = *fetched
	}
	if len(scan.page) == 0 {
		return nil, nil
	}
	row := &scan.page[0]
	scan.page = scan.page[1:]
	return &row.entry, reader.decodeVersion(row.entry.Version, row.payload)
}

package state

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ServeHistory answers a request that a pruned store passed to its Options.History.
func (store *Store) ServeHistory(encodedRequest []byte) (reply []byte, err error) {
	request := canon.NewReader(encodedRequest)
	header, err := readthrough.ReadHeader(&request, store.ResultRootAt)
	if err != nil {
		return nil, err
	}
	switch requestKind(header.Kind) {
	case requestDurableHeight:
		return canon.AppendUvarint(nil, store.SyncedHeight()), request.Finish()
	case requestRecords:
		return store.serveRecords(&request, header.Height)
	case requestNode:
		tree, level, index := store.getTree(logID(request.ReadUvarint())), request.ReadUint8(), request.ReadUvarint()
		if err := request.Finish(); err != nil {
			return nil, err
		}
		hash, err := tree.ReadNode(level, index)
		return hash[:], err
	case requestScan:
		return store.serveScan(&request)
	}
	return nil, fmt.Errorf("unknown history request kind=%d", header.Kind)
}

// serveRecords sends nothing above baseHeight, where the two stores may be on different branches.
func (store *Store) serveRecords(request *canon.Reader, baseHeight proof.Height) (reply []byte, _ error) {
	id, first, maxCount := logID(request.ReadUvarint()), request.ReadUvarint(), request.ReadUvarint()
	if err := request.Finish(); err != nil {
		return nil, err
	}
	tree := store.getTree(id)
	if first >= tree.size {
		return nil, fmt.Errorf("record index=%d is beyond the log's %d records", first, tree.size)
	}
	cursor := tree.log.NewCursor()
	for index := first; index-first < maxCount && index < tree.size && len(reply) < readthrough.MaxReplyBytes; index++ {
		payload, err := cursor.ReadRecord(index)
		height := proof.Height(index + 1)
		if id == resultLogID && err == nil {
			err = store.checkSealedResult(index)
		} else if id != resultLogID {
			reader := store.Snapshot().getCounts(table.ID(id - 1)).table.newVersionReader()
			if err == nil {
				err = reader.decodeVersion(index, payload)
			}
			height, err = reader.version.Height, reader.table.reportReadError(err)
		}
		if err != nil || height > baseHeight {
			return reply, err
		}
		reply = canon.AppendBytes(reply, payload)
	}
	return reply, nil
}

func (store *Store) serveScan(request *canon.Reader) (reply []byte, _ error) {
	scan := readRemoteScan(request)
	if err := request.Finish(); err != nil {
		return nil, err
	}
	snapshot, err := store.SnapshotAt(scan.height)
	if err != nil {
		return nil, err
	}
	openScan := snapshot.Scan
	if scan.includesTombstones {
		openScan = snapshot.ScanVersions
	}
	rows := openScan(scan.id, scan.bounds)
	defer rows.Close()
	var payload []byte
	for rowCount := uint64(0); rowCount < scan.rowLimit && len(reply) < readthrough.MaxReplyBytes; rowCount++ {
		if !rows.Next() {
			return canon.AppendBool(reply, false), rows.Err()
		}
		version := rows.Version()
		payload = version.appendPayload(payload[:0])
		reply = canon.AppendBytes(canon.AppendUvarint(canon.AppendBytes(reply, rows.Key()), version.Index), payload)
	}
	return canon.AppendBool(reply, true), nil
}

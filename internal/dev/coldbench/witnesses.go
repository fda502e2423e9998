package main

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/dev/tradeledger"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	fullRowCount = 2e9
	hashBytes    = 32
	// framingBytes holds a table ID and a version index or a block number.
	framingBytes = 7
)

// coldAccess is a loaded row that replay needs.
type coldAccess struct {
	version  state.Version
	isParent bool
}

// listColdAccesses generates transactions on the store's rows. It also counts their lookups of new primary and unique keys.
func listColdAccesses(store *state.Store, transactionCount int) (accesses []coldAccess, ledgerBytes, newKeyCount int, _ error) {
	const warmUpCount, batchSize = 200_000, 100
	snapshot := store.Snapshot()
	generator, err := tradeledger.New(1, true)
	if err != nil {
		return nil, 0, 0, err
	}
	for generator.CountVersions(tradeledger.Asks) < snapshot.VersionCount(tradeledger.Asks) {
		generator.BuildLoadBatch()
	}
	addAccess := func(id table.ID, key []byte, isParent bool) {
		if version, found, _ := snapshot.GetVersion(id, key); found && id >= tradeledger.Asks { // Accounts and prices are hot.
			accesses = append(accesses, coldAccess{version, isParent})
		}
	}
	for count := -warmUpCount; count < transactionCount; count += batchSize {
		batch := generator.BuildTradeBatch(tradeledger.Shape{BatchSize: batchSize, SubmissionSize: 3})
		if count < 0 {
			continue
		}
		ledgerBytes += len(batch.Encoded)
		for _, submission := range batch.Submissions {
			for _, transaction := range submission.Transactions {
				body, err := txbody.Decode(transaction.Body)
				if err != nil {
					return nil, 0, 0, err
				}
				first := len(accesses)
				for _, access := range body.Tables {
					schema := snapshot.Catalog().GetSchema(access.ID)
					for _, write := range access.Writes {
						if write.Kind.HasKey() {
							addAccess(access.ID, write.Key, false)
							continue
						}
						newKeyCount += 2
						for _, key := range schema.ForeignKeys {
							// The generator takes a contract's offer from a small fixed set, where an application takes a recent one.
							if value, _ := schema.DecodeValue(write.Row, schema.GetOrdinal(key.Columns[0])); key.ParentTable != tradeledger.Offers {
								addAccess(key.ParentTable, schema.GetColumn(key.Columns[0]).Type.AppendKeyValue(nil, value), true)
							}
						}
					}
				}
				distinct := slices.CompactFunc(accesses[first:], func(left, right coldAccess) bool { return bytes.Equal(left.version.Encoded, right.version.Encoded) })
				accesses = accesses[:first+len(distinct)]
			}
		}
	}
	return accesses, ledgerBytes, newKeyCount, nil
}

func measureWitnesses(store *state.Store) error {
	const transactionCount = 200_000
	accesses, ledgerBytes, newKeyCount, err := listColdAccesses(store, transactionCount)
	if err != nil {
		return err
	}
	rowBytes, hashedParentBytes, parentCount := 0, 0, 0
	for _, access := range accesses {
		rowBytes, hashedParentBytes = rowBytes+len(access.version.Encoded), hashedParentBytes+len(access.version.Encoded)
		if access.isParent {
			hashedParentBytes, parentCount = hashedParentBytes+hashBytes-len(access.version.Row), parentCount+1
		}
	}
	fmt.Printf("per transaction: ledger=%.0f B coldRows=%.4f ofWhichOnlyParents=%.4f newKeys=%.2f; version=%.0f B\n", divide(ledgerBytes, transactionCount),
		divide(len(accesses), transactionCount), divide(parentCount, transactionCount), divide(newKeyCount, transactionCount), divide(rowBytes, len(accesses)))
	for _, level := range []int{4, 5, 6, 7, 8, 10, 12, 16} {
		pathBytes := len(accesses) * (framingBytes + level*hashBytes)
		fmt.Printf("rows level=%d: %.0f B/row %.1f B/tx, with hashed parents %.1f B/tx, nodes=%.1f MB\n", level, divide(rowBytes+pathBytes, len(accesses)),
			divide(rowBytes+pathBytes, transactionCount), divide(hashedParentBytes+pathBytes, transactionCount), fullRowCount*hashBytes/1e6/float64(int(1)<<level))
	}
	return measureIndexWitnesses(store)
}

// measureIndexWitnesses prefix-compresses each index in groups of entries, each of which would be a leaf of the run's tree.
func measureIndexWitnesses(store *state.Store) error {
	entries, rowCount, err := readEntries(store)
	if err != nil {
		return err
	}
	slices.SortFunc(entries, compareEntries)
	fullEntryCount := fullRowCount * divide(len(entries), rowCount)
	fmt.Printf("entries per row=%.2f\n", divide(len(entries), rowCount))
	for _, groupLength := range []int{2, 8, 16, 32, 256} {
		byteCount, compressedBytes, sampledBytes := 0, 0, 0
		var encoded, buffer []byte
		for number := 0; number*groupLength < len(entries); number++ {
			var previous []byte
			encoded = encoded[:0]
			for _, entry := range entries[number*groupLength : min(len(entries), (number+1)*groupLength)] {
				shared := 0
				for shared < min(len(previous), len(entry.key)) && previous[shared] == entry.key[shared] {
					shared++
				}
				encoded = canon.AppendBytes(canon.AppendUvarint(encoded, uint64(shared)), entry.key[shared:])
				encoded, previous = canon.AppendUvarint(encoded, fullVersionOffset+entry.version), entry.key
			}
			if byteCount += len(encoded); number%64 == 0 {
				buffer = codecs[1].encode(buffer, encoded)
				compressedBytes, sampledBytes = compressedBytes+len(buffer), sampledBytes+len(encoded)
			}
		}
		groupBytes := divide(byteCount*groupLength, len(entries))
		fmt.Printf("group=%d: %.0f B, %.1f B/entry, zstd ratio=%.2f;", groupLength, groupBytes, divide(byteCount, len(entries)), divide(sampledBytes, compressedBytes))
		for _, keptEntryLevel := range []int{8, 12, 16} {
			hashCount := 0
			for groupLength<<hashCount < 1<<keptEntryLevel {
				hashCount++
			}
			fmt.Printf(" node per 2^%d entries: %.0f B, %.0f MB;", keptEntryLevel, groupBytes+float64(framingBytes+hashCount*hashBytes), fullEntryCount*hashBytes/1e6/float64(int(1)<<keptEntryLevel))
		}
		fmt.Println()
	}
	return nil
}

// fullVersionOffset gives a version index the encoded length that it has at fullRowCount.
const fullVersionOffset = 1 << 28

// indexEntry has a key that starts with one byte each for its table and index.
type indexEntry struct {
	key     []byte
	version uint64
	height  proof.Height
}

func compareEntries(left, right indexEntry) int { return bytes.Compare(left.key, right.key) }

func readEntries(store *state.Store) (entries []indexEntry, rowCount int, _ error) {
	snapshot := store.Snapshot()
	var arena []byte
	for id := tradeledger.Asks; id <= tradeledger.ShipmentEvents; id++ {
		schema := snapshot.Catalog().GetSchema(id)
		for version, err := range store.ReadVersions(id, 0, proof.VersionIndex(snapshot.VersionCount(id))) {
			for _, index := range schema.ListIndexes() {
				if cap(arena) < 1024 {
					arena = make([]byte, 0, 1<<20)
				}
				key := append(arena, byte(id), byte(index.ID))
				if index.ID == table.PrimaryIndex {
					key = append(key, version.Key...)
				} else if err == nil {
					key, err = schema.AppendIndexEntry(key, index, version.Key, version.Row)
				}
				entries, arena = append(entries, indexEntry{key, uint64(version.Index), version.Height}), key[len(key):]
			}
			if rowCount++; err != nil {
				return nil, 0, err
			}
		}
	}
	return entries, rowCount, nil
}

package proof

import (
	"bytes"
	"crypto/sha256"

	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// invalidVersionPrefix is not the first byte of any version.
const invalidVersionPrefix = 0xff

// HashVersion returns the leaf hash of an encoded version in its table's version tree. It accepts any input, and
// the result depends on all of it.
func HashVersion(encoded []byte) Hash {
	if !hasValueHashes(encoded) {
		return merkle.HashLeaf(encoded)
	}
	version, err := DecodeVersion(encoded)
	if err != nil || !bytes.Equal(version.ValueHashes, HashLargeValues(version.Row, nil, nil)) {
		return merkle.HashLeaf(append([]byte{invalidVersionPrefix}, encoded...))
	}
	return HashWithoutLargeValues(encoded, len(version.Row))
}

func hasValueHashes(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0]&versionFlagHasValueHashes != 0
}

// QueueVersion queues HashVersion.
func QueueVersion(queue *merkle.Queue, target *Hash, encoded []byte) {
	if hasValueHashes(encoded) {
		*target = HashVersion(encoded)
	} else {
		queue.AddLeaf(target, encoded)
	}
}

// HashWithoutLargeValues is HashVersion for a version that is known to have correct ValueHashes. It does not read the large values.
func HashWithoutLargeValues(encoded []byte, rowLength int) Hash {
	var remainder []byte
	rowStart, start := len(encoded)-rowLength, 0
	for value := range table.ScanLargeValues(encoded[rowStart:]) {
		remainder, start = append(remainder, encoded[start:rowStart+value.Start]...), rowStart+value.End
	}
	return merkle.HashLeaf(append(remainder, encoded[start:]...))
}

// HashLargeValues returns the ValueHashes of row. For a value that previousRow has in the same column, it takes the hash
// from previousHashes, which are nil or the ValueHashes of previousRow.
func HashLargeValues(row, previousRow, previousHashes []byte) (hashes []byte) {
	type hashedValue struct{ content, hash []byte }
	if len(row) <= table.MinSharedValueBytes {
		return nil
	}
	previousValues := map[table.ColumnID]hashedValue{}
	for value := range table.ScanLargeValues(previousRow) {
		if len(previousHashes) < sha256.Size {
			break
		}
		previousValues[value.Column] = hashedValue{previousRow[value.Start:value.End], previousHashes[:sha256.Size]}
		previousHashes = previousHashes[sha256.Size:]
	}
	for value := range table.ScanLargeValues(row) {
		if content, previous := row[value.Start:value.End], previousValues[value.Column]; bytes.Equal(content, previous.content) {
			hashes = append(hashes, previous.hash...)
		} else {
			hash := sha256.Sum256(content)
			hashes = append(hashes, hash[:]...)
		}
	}
	return hashes
}

package dishonest

import (
	"crypto/ed25519"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// ForgeCountersignature replaces the newest stored countersignature of a stopped verifier with one for another
// state, which the unmodified verifier then publishes. It returns the last height of that interval.
func ForgeCountersignature(fileSystem vfs.FS, dataDirectory string, signingID proof.Hash, privateKey ed25519.PrivateKey) (proof.Height, error) {
	const entrySize = 232
	path := fileSystem.PathJoin(dataDirectory, "countersignatures")
	content, err := durable.ReadFile(fileSystem, path)
	if err != nil {
		return 0, err
	}
	offset := len(content) - entrySize
	reader := canon.NewReader(content[offset:])
	signature := proof.ReadCountersignature(&reader)
	signature.ResultRoot[0] ^= 1
	copy(content[offset:], signature.Sign(signingID, signature.Node, privateKey).Append(nil))
	return signature.LastHeight, durable.WriteFile(fileSystem, path, durable.AppendChecksum(content[:len(content)-durable.ChecksumSize], offset))
}

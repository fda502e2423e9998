package requestrecord

import (
	"crypto/sha256"
	"crypto/subtle"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// ToggleMask masks the fingerprints with the salts of the transaction's payloads, or unmasks them. Otherwise the party could
// test guesses of a confidential literal after its erasure.
func (record *Record) ToggleMask(salts []byte) {
	key := sha256.Sum256(append([]byte("vinterdb/4/request-mask"), salts...))
	record.IsMasked, record.Statements = !record.IsMasked, slices.Clone(record.Statements)
	for index := range record.Statements {
		mask, fingerprint := sha256.Sum256(canon.AppendCount(key[:], index)), record.Statements[index].Fingerprint[:]
		subtle.XORBytes(fingerprint, fingerprint, mask[:])
	}
}

package txn

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxKeptPayloads bounds the references that GetPayloadSalts returns.
const MaxKeptPayloads = 8

// keptPayload is a stored payload whose values a write has assigned again.
type keptPayload struct {
	reference payload.Reference
	salt      keyring.Salt
}

func (transaction *Transaction) addKeptPayload(cell *table.Cell, opened *keyring.Opened) {
	kept := keptPayload{payload.NewCellReference(&cell.PayloadReference), opened.Salt}
	if cell.Position != 0 && len(transaction.keptPayloads) < MaxKeptPayloads && !slices.Contains(transaction.keptPayloads, kept) {
		transaction.keptPayloads = append(transaction.keptPayloads, kept)
	}
}

// HasKeptPayloads reports whether GetPayloadSalts returns a reference. transaction may be nil.
func (transaction *Transaction) HasKeptPayloads() bool {
	return transaction != nil && len(transaction.keptPayloads) > 0
}

// GetPayloadSalts returns the concatenated salts of the payloads that hold the transaction's confidential values: its attachments,
// and then the stored payloads kept. An erasure of any of them makes the result unknowable.
func (transaction *Transaction) GetPayloadSalts() (salts []byte, kept []payload.Reference) {
	for _, attachment := range transaction.ListAttachments() {
		salt := keyring.GetSalt(attachment.Content)
		salts = append(salts, salt[:]...)
	}
	for _, stored := range transaction.keptPayloads {
		salts, kept = append(salts, stored.salt[:]...), append(kept, stored.reference)
	}
	return salts, kept
}

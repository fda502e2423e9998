package proof

import (
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Bounds that decoding enforces.
const (
	MaxUserBytes           = 128
	MaxIdempotencyKeyBytes = 255
	// TransactionOverheadBytes exceeds the encoded size of a transaction without its body and its attachments.
	TransactionOverheadBytes = 40 + MaxUserBytes + MaxIdempotencyKeyBytes

	minimumTransactionBytes = 13
)

// Transaction is the unit that gets a position and an outcome. Only replay interprets Body.
type Transaction struct {
	Party PartyID
	// Nonce is random, so that equal requests have different hashes.
	Nonce uint64
	// User is the SQL user: valid UTF-8 of at most MaxUserBytes.
	User string
	// Expiry is the latest batch timestamp at which the transaction can commit.
	Expiry Timestamp
	// IdempotencyKey is empty, or has at most MaxIdempotencyKeyBytes.
	IdempotencyKey []byte
	Attachments    []Attachment
	Body           []byte
}

// TransactionSummary is a Transaction with its body and its attachments replaced by a hash. Both have the same Hash.
type TransactionSummary struct {
	Party          PartyID   `json:"party"`
	Nonce          uint64    `json:"nonce,string"`
	User           string    `json:"user"`
	Expiry         Timestamp `json:"expiry,string"`
	IdempotencyKey Bytes     `json:"idempotency_key,omitempty"`
	BodyHash       Hash      `json:"body_hash"`
}

// Validate checks the bounds that decoding enforces.
func (transaction *Transaction) Validate() error {
	if len(transaction.User) > MaxUserBytes || !utf8.ValidString(transaction.User) {
		return NewInvalidError("user of %d bytes must be valid UTF-8 of at most %d bytes", len(transaction.User), MaxUserBytes)
	}
	if len(transaction.IdempotencyKey) > MaxIdempotencyKeyBytes {
		return NewInvalidError("idempotency key has %d bytes, the maximum is %d", len(transaction.IdempotencyKey), MaxIdempotencyKeyBytes)
	}
	for index := range transaction.Attachments {
		if transaction.Attachments[index].Length == 0 {
			return NewInvalidError("attachment at index=%d has length=0", index)
		}
	}
	return nil
}

// Summarize hashes the body.
func (transaction *Transaction) Summarize() TransactionSummary {
	return TransactionSummary{
		transaction.Party, transaction.Nonce, transaction.User, transaction.Expiry, transaction.IdempotencyKey,
		transaction.hashBody(),
	}
}

// Hash returns the transaction hash, which is also its leaf hash in the submission's and the
// batch's tree. It does not allocate.
func (transaction *Transaction) Hash() Hash {
	return transaction.hashEnvelope(transaction.hashBody())
}

// Hash returns the transaction hash.
func (summary *TransactionSummary) Hash() Hash {
	envelope := Transaction{Party: summary.Party, Nonce: summary.Nonce, User: summary.User, Expiry: summary.Expiry, IdempotencyKey: summary.IdempotencyKey}
	return envelope.hashEnvelope(summary.BodyHash)
}

func (transaction *Transaction) hashEnvelope(bodyHash Hash) Hash {
	var scratch [TransactionOverheadBytes + merkle.HashSize]byte
	return merkle.HashLeaf(transaction.appendLeaf(scratch[:0], &bodyHash))
}

func (transaction *Transaction) appendLeaf(buffer []byte, bodyHash *Hash) []byte {
	return append(transaction.appendEnvelope(buffer), bodyHash[:]...)
}

func (transaction *Transaction) appendEnvelope(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, transaction.Party)
	buffer = canon.AppendUint64(buffer, transaction.Nonce)
	buffer = canon.AppendString(buffer, transaction.User)
	buffer = canon.AppendVarint(buffer, transaction.Expiry)
	return canon.AppendBytes(buffer, transaction.IdempotencyKey)
}

// appendPrefix appends all of the canonical encoding but the content of the body.
func (transaction *Transaction) appendPrefix(buffer []byte, listsAttachments bool) []byte {
	buffer = transaction.appendEnvelope(buffer)
	if listsAttachments {
		buffer = appendAttachments(buffer, transaction.Attachments)
	}
	return canon.AppendCount(buffer, len(transaction.Body))
}

// GetMaxSubmittedBytes returns the most that the transaction counts toward Limits.MaxSubmissionBytes. That includes
// the byte of an empty list of attachments, which it has if another transaction of its submission has an attachment.
func (transaction *Transaction) GetMaxSubmittedBytes() int {
	return transaction.EncodedSize() + 1 + sumLengths(transaction.Attachments)
}

// EncodedSize returns the size of the encoding in a submission without other transactions.
func (transaction *Transaction) EncodedSize() int {
	var scratch [TransactionOverheadBytes]byte
	return len(transaction.appendPrefix(scratch[:0], len(transaction.Attachments) > 0)) + len(transaction.Body)
}

// userInterner makes the transactions of one user share one string, so that decoding allocates per
// distinct user instead of per transaction.
type userInterner struct {
	previous string
	users    map[string]string
}

func (interner *userInterner) intern(name []byte) string {
	if string(name) == interner.previous {
		return interner.previous
	}
	if interner.previous != "" {
		if interner.users == nil {
			interner.users = map[string]string{}
		}
		interner.users[interner.previous] = interner.previous
	}
	user, exists := interner.users[string(name)]
	if !exists {
		user = string(name)
	}
	interner.previous = user
	return user
}

func (transaction *Transaction) read(decoder *submissionDecoder, listsAttachments bool) {
	reader := &decoder.reader
	transaction.Party = PartyID(reader.ReadUvarint32())
	transaction.Nonce = reader.ReadUint64()
	transaction.User = decoder.interner.intern(reader.ReadBytes())
	transaction.Expiry = Timestamp(reader.ReadVarint())
	if key := reader.ReadBytes(); len(key) > 0 {
		transaction.IdempotencyKey = key
	}
	if listsAttachments {
		transaction.Attachments = readAttachments(reader, &decoder.attachments)
	}
	transaction.Body = reader.ReadBytes()
	if err := transaction.Validate(); err != nil {
		reader.Failf("%v", err)
	}
}

package proof

import (
	"crypto/ed25519"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

const (
	// SubmissionOverheadBytes exceeds the encoded size of a submission without its transactions.
	SubmissionOverheadBytes = 160

	minimumSubmissionBytes = 78
	// The first byte of an encoded submission says whether one of its transactions has an attachment.
	tagWithoutAttachments, tagWithAttachments = 1, 2
)

// FirstSlotSequence starts a node's second sequence, whose submissions the log may hold back without delaying the first.
const FirstSlotSequence = 1 << 62

// Submission is a node's signed list of transactions, possibly empty. Fill the fields up to
// Transactions and call Sign. A signed or decoded submission must not be modified.
type Submission struct {
	Node NodeID
	// Incarnation is a random number that the node draws at each start.
	Incarnation uint64
	// Sequence 0 registers Incarnation. Replay rejects a later sequence that does not increase.
	Sequence uint64
	// PreviousIncarnation is the incarnation that a registration replaces, or 0 if there is none.
	PreviousIncarnation uint64
	// SignedTime is the node's clock, against which verifiers check batch timestamps.
	SignedTime Timestamp
	// Probe is zero, or the LogHead.Hash of a checkpoint that the node holds. A log that includes the
	// submission at or below that checkpoint's height proves its own rollback.
	Probe        Hash
	Transactions []Transaction

	// Sign and decoding set the remaining fields.
	Signature         Signature
	TransactionHashes []Hash
	TransactionRoot   Hash
	Encoded           []byte
	// AttachedBytes is the sum of the declared lengths of the attachments.
	AttachedBytes int
}

// SubmissionSummary is a Submission with its transactions replaced by their count and root.
type SubmissionSummary struct {
	Node                NodeID    `json:"node"`
	Incarnation         uint64    `json:"incarnation,string"`
	Sequence            uint64    `json:"sequence,string"`
	PreviousIncarnation uint64    `json:"previous_incarnation,string"`
	SignedTime          Timestamp `json:"signed_time,string"`
	Probe               Hash      `json:"probe,omitzero"`
	TransactionCount    uint32    `json:"transaction_count"`
	TransactionRoot     Hash      `json:"transaction_root"`
	Signature           Signature `json:"signature"`
}

// Summarize returns the summary of a signed or decoded submission, without hashing.
func (submission *Submission) Summarize() SubmissionSummary {
	return SubmissionSummary{
		submission.Node, submission.Incarnation, submission.Sequence, submission.PreviousIncarnation, submission.SignedTime,
		submission.Probe, uint32(len(submission.Transactions)), submission.TransactionRoot, submission.Signature,
	}
}

// appendPrefix appends the fields that start the encoding, the signed message and the leaf alike.
func (summary *SubmissionSummary) appendPrefix(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, summary.Node)
	buffer = canon.AppendUint64(buffer, summary.Incarnation)
	buffer = canon.AppendUvarint(buffer, summary.Sequence)
	buffer = canon.AppendUvarint(buffer, summary.PreviousIncarnation)
	buffer = canon.AppendVarint(buffer, summary.SignedTime)
	buffer = appendOptionalHash(buffer, summary.Probe)
	return canon.AppendUvarint(buffer, summary.TransactionCount)
}

func (summary *SubmissionSummary) buildMessage(membership *Membership) []byte {
	return summary.appendMessage(make([]byte, 0, typicalMessageBytes), membership)
}

func (summary *SubmissionSummary) appendMessage(buffer []byte, membership *Membership) []byte {
	buffer = appendMessagePrefix(buffer, contextSubmission, membership.GetSigningID(), membership.Epoch)
	return append(summary.appendPrefix(buffer), summary.TransactionRoot[:]...)
}

// Hash returns the submission's leaf hash under Header.SubmissionRoot.
func (summary *SubmissionSummary) Hash() Hash {
	var scratch [SubmissionOverheadBytes + merkle.HashSize]byte
	return merkle.HashLeaf(summary.appendLeaf(scratch[:0]))
}

func (summary *SubmissionSummary) appendLeaf(buffer []byte) []byte {
	return append(append(summary.appendPrefix(buffer), summary.TransactionRoot[:]...), summary.Signature[:]...)
}

// Verify checks that a replica or verifier of membership signed the submission in membership's
// epoch, and returns that node.
func (summary *SubmissionSummary) Verify(membership *Membership) (Node, error) {
	node, found := membership.findSubmitter(summary.Node)
	if !found {
		return Node{}, NewInvalidError("submitting node=%d is not a current party node", summary.Node)
	}
	return node, membership.verifyMessage(node.Name, node.PublicKey, summary.buildMessage(membership), summary.Signature)
}

// Hash returns the submission's leaf hash under Header.SubmissionRoot.
func (submission *Submission) Hash() Hash {
	summary := submission.Summarize()
	return summary.Hash()
}

// Verify checks the signature as SubmissionSummary.Verify does. The caller must still compare each
// transaction's Party with the returned node's.
func (submission *Submission) Verify(membership *Membership) (Node, error) {
	summary := submission.Summarize()
	return summary.Verify(membership)
}

// Sign signs and encodes the submission. A caller that already has the hash of every transaction
// may set TransactionHashes first. Each transaction must pass Validate, or no node decodes the result.
func (submission *Submission) Sign(membership *Membership, privateKey ed25519.PrivateKey) {
	if len(submission.TransactionHashes) != len(submission.Transactions) {
		submission.hashTransactions(make([]Hash, len(submission.Transactions)))
	}
	submission.TransactionRoot = merkle.ComputeRoot(submission.TransactionHashes)
	summary := submission.Summarize()
	submission.Signature = signMessage(privateKey, summary.buildMessage(membership))
	size := SubmissionOverheadBytes
	for index := range submission.Transactions {
		size += submission.Transactions[index].EncodedSize() + 1
	}
	submission.AttachedBytes = sumAttachedBytes(submission.Transactions)
	submission.Encoded = submission.Append(make([]byte, 0, size))
}

func sumAttachedBytes(transactions []Transaction) (byteCount int) {
	for index := range transactions {
		byteCount += sumLengths(transactions[index].Attachments)
	}
	return byteCount
}

// CountBytes returns what the submission counts toward the limits: its encoding and the declared lengths of its attachments.
func (submission *Submission) CountBytes() int {
	return len(submission.Encoded) + submission.AttachedBytes
}

func (submission *Submission) hashTransactions(hashes []Hash) {
	for index := range submission.Transactions {
		hashes[index] = submission.Transactions[index].Hash()
	}
	submission.TransactionHashes = hashes
}

// Append appends the canonical encoding, computed from the fields and not from Encoded.
func (submission *Submission) Append(buffer []byte) []byte {
	summary := submission.Summarize()
	tag := byte(tagWithoutAttachments)
	if sumAttachedBytes(submission.Transactions) > 0 {
		tag = tagWithAttachments
	}
	buffer = summary.appendPrefix(append(buffer, tag))
	for index := range submission.Transactions {
		transaction := &submission.Transactions[index]
		buffer = append(transaction.appendPrefix(buffer, tag == tagWithAttachments), transaction.Body...)
	}
	return append(buffer, submission.Signature[:]...)
}

// CheckLimits checks the size and the transaction count.
func (submission *Submission) CheckLimits(limits Limits) error {
	if submission.CountBytes() > limits.MaxSubmissionBytes || len(submission.Transactions) > limits.MaxSubmissionTransactions {
		return NewInvalidError("submission has %d bytes and %d transactions, max_submission_bytes=%d and max_submission_transactions=%d",
			submission.CountBytes(), len(submission.Transactions), limits.MaxSubmissionBytes, limits.MaxSubmissionTransactions)
	}
	return nil
}

// DecodeSubmission decodes and hashes a submission without checking its signature or limits.
// It accepts exactly the submissions that DecodeBatch accepts in a batch of the latest format version.
func DecodeSubmission(encoded []byte) (Submission, error) { return decodeSubmission(encoded, false) }

func decodeSubmission(encoded []byte, hasContents bool) (Submission, error) {
	if len(encoded) > 0 && encoded[0] > FormatVersion {
		return Submission{}, CheckVersion("submission", uint32(encoded[0]))
	}
	decoder := submissionDecoder{input: encoded, reader: canon.NewReader(encoded)}
	var submissions [1]Submission
	decoder.read(&submissions[0])
	if hasContents {
		readContents(&decoder.reader, submissions[:])
	}
	if err := decoder.reader.Finish(); err != nil {
		return Submission{}, fmt.Errorf("decode submission: %w", err)
	}
	hashSubmissions(submissions[:])
	return submissions[0], nil
}

type submissionDecoder struct {
	input    []byte
	reader   canon.Reader
	interner userInterner
	rules    format.Rules
	// transactions, hashes and attachments are the unused parts of arrays that a batch's submissions share.
	transactions []Transaction
	hashes       []Hash
	attachments  []Attachment
}

// read leaves the hashes to hashSubmissions.
func (decoder *submissionDecoder) read(submission *Submission) {
	reader := &decoder.reader
	start := reader.Offset()
	tag := reader.ReadUint8()
	listsAttachments := tag == tagWithAttachments && decoder.rules.HasAttachments()
	if tag != tagWithoutAttachments && !listsAttachments {
		reader.Failf("submission tag=%d is not valid in format version %d", tag, decoder.rules.Version())
	}
	submission.Node = NodeID(reader.ReadUvarint32())
	submission.Incarnation = reader.ReadUint64()
	submission.Sequence = reader.ReadUvarint()
	submission.PreviousIncarnation = reader.ReadUvarint()
	submission.SignedTime = Timestamp(reader.ReadVarint())
	submission.Probe = readOptionalHash(reader)
	if count := reader.ReadCount(minimumTransactionBytes); count > 0 {
		if count > len(decoder.transactions) {
			decoder.transactions, decoder.hashes = make([]Transaction, count), make([]Hash, count)
		}
		submission.Transactions = decoder.transactions[:count:count]
		for index := range submission.Transactions {
			submission.Transactions[index].read(decoder, listsAttachments)
		}
		if reader.Err() != nil {
			return
		}
		submission.TransactionHashes = decoder.hashes[:count:count]
		decoder.transactions, decoder.hashes = decoder.transactions[count:], decoder.hashes[count:]
	}
	if listsAttachments {
		if submission.AttachedBytes = sumAttachedBytes(submission.Transactions); submission.AttachedBytes == 0 {
			reader.Failf("submission has tag=%d but no attachment", tag)
		}
	}
	reader.ReadInto(submission.Signature[:])
	submission.Encoded = decoder.input[start:reader.Offset():reader.Offset()]
}

// appendOptionalHash appends a presence flag and then, unless it is zero, hash.
func appendOptionalHash(buffer []byte, hash Hash) []byte {
	if hash.IsZero() {
		return canon.AppendBool(buffer, false)
	}
	return append(canon.AppendBool(buffer, true), hash[:]...)
}

func readOptionalHash(reader *canon.Reader) (hash Hash) {
	if reader.ReadBool() {
		hash = ReadHash(reader)
		if hash.IsZero() {
			reader.Failf("optional hash is present but zero")
		}
	}
	return hash
}

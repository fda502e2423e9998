package proof

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Batch is one entry of the ledger. NewBatch and DecodeBatch return batches whose Header matches
// their content. A batch is immutable.
type Batch struct {
	Header       Header
	Submissions  []Submission
	ConfigChange *ConfigChange
	// TransactionHashes[i] is the hash of the transaction at Header.FirstPosition+i.
	TransactionHashes []Hash
	// Encoded is the header, then each submission, then the change if there is one.
	Encoded []byte
	// AttachedBytes is the sum of the declared lengths of the attachments.
	AttachedBytes int
	// encodedWithContents starts with Encoded. It is nil if no attachment has its content.
	encodedWithContents []byte
}

// NewBatch builds the successor of previous, which is nil or the zero Header at height 1, from signed
// or decoded submissions, without rehashing their transactions. It retains submissions and change.
// membership is the one at the new height. A timestamp below that of previous is raised to it.
// It checks neither the limits nor change.
func NewBatch(membership *Membership, previous *Header, term uint64, timestamp Timestamp, submissions []Submission, change *ConfigChange) *Batch {
	batch := &Batch{Header: deriveHeader(membership, previous), Submissions: submissions, ConfigChange: change}
	batch.Header.Term, batch.Header.Timestamp = term, max(timestamp, batch.Header.Timestamp)
	size, transactionCount := MaxHeaderBytes+countContentBytes(submissions), 0
	for index := range submissions {
		size += len(submissions[index].Encoded)
		batch.AttachedBytes += submissions[index].AttachedBytes
		transactionCount += len(submissions[index].Transactions)
	}
	batch.TransactionHashes = make([]Hash, 0, transactionCount)
	for index := range submissions {
		batch.TransactionHashes = append(batch.TransactionHashes, submissions[index].TransactionHashes...)
	}
	batch.commitContent(&batch.Header)

	batch.Encoded = batch.Header.Append(make([]byte, 0, size))
	for index := range submissions {
		batch.Encoded = append(batch.Encoded, submissions[index].Encoded...)
	}
	if change != nil {
		batch.Encoded = change.Append(batch.Encoded)
	}
	batch.setEncoding(joinContents(batch.Encoded, submissions), len(batch.Encoded))
	return batch
}

// setEncoding takes the encoding of the batch, of encodedSize bytes, followed by the contents of its attachments.
func (batch *Batch) setEncoding(encodedWithContents []byte, encodedSize int) {
	batch.Encoded = encodedWithContents[:encodedSize:encodedSize]
	if len(encodedWithContents) > encodedSize {
		batch.encodedWithContents = encodedWithContents
	}
}

// CountBytes returns what the batch counts toward the limits: its encoding and the declared lengths of its attachments.
func (batch *Batch) CountBytes() int { return len(batch.Encoded) + batch.AttachedBytes }

// commitContent sets the fields of header that depend on the batch's content.
func (batch *Batch) commitContent(header *Header) {
	header.TransactionCount = uint32(len(batch.TransactionHashes))
	if len(batch.Submissions) == 1 {
		header.TransactionRoot = batch.Submissions[0].TransactionRoot
	} else {
		header.TransactionRoot = merkle.ComputeRoot(batch.TransactionHashes)
	}
	header.SubmissionCount = uint32(len(batch.Submissions))
	header.SubmissionRoot = merkle.ComputeRoot(batch.HashSubmissions())
	header.ConfigChangeHash = batch.ConfigChange.Hash()
}

// DecodeBatch decodes a batch without copying, hashes each transaction once, and checks that the
// header commits to exactly this content. The number of allocations is independent of the number of
// transactions without attachments. It checks no signature.
func DecodeBatch(encoded []byte) (*Batch, error) { return decodeBatch(encoded, false) }

func decodeBatch(encoded []byte, hasContents bool) (*Batch, error) {
	batch, err := decodeUncheckedBatch(encoded, hasContents)
	if err != nil {
		return nil, err
	}
	header := batch.Header
	batch.commitContent(&header)
	if header != batch.Header {
		return nil, NewInvalidError("content of the batch at height=%d: expected header hash %s, actual %s",
			header.Height, batch.Header.Hash(), header.Hash())
	}
	return batch, nil
}

// DeriveHeader returns the header of an encoded batch with the hashes of its content, whatever hashes it has.
func DeriveHeader(encoded []byte) (Header, error) {
	batch, err := decodeUncheckedBatch(encoded, false)
	if err != nil {
		return Header{}, err
	}
	batch.commitContent(&batch.Header)
	return batch.Header, nil
}

func decodeUncheckedBatch(encoded []byte, hasContents bool) (*Batch, error) {
	decoder := submissionDecoder{input: encoded, reader: canon.NewReader(encoded)}
	reader := &decoder.reader
	header, err := readSupportedHeader(reader)
	if err != nil {
		return nil, err
	}
	minimumSize := uint64(header.SubmissionCount)*minimumSubmissionBytes + uint64(header.TransactionCount)*minimumTransactionBytes
	if minimumSize > uint64(reader.Remaining()) {
		return nil, fmt.Errorf("decode batch at height=%d: %w: %d submissions and %d transactions do not fit in %d bytes",
			header.Height, canon.ErrMalformed, header.SubmissionCount, header.TransactionCount, reader.Remaining())
	}
	batch := &Batch{
		Header:            header,
		Submissions:       make([]Submission, header.SubmissionCount),
		TransactionHashes: make([]Hash, header.TransactionCount),
	}
	decoder.transactions, decoder.hashes = make([]Transaction, header.TransactionCount), batch.TransactionHashes
	decoder.rules = header.Rules()
	transactionCount := 0
	for index := 0; index < len(batch.Submissions) && reader.Err() == nil; index++ {
		decoder.read(&batch.Submissions[index])
		transactionCount += len(batch.Submissions[index].Transactions)
		batch.AttachedBytes += batch.Submissions[index].AttachedBytes
	}
	if !header.ConfigChangeHash.IsZero() {
		batch.ConfigChange = ReadConfigChange(reader)
	}
	if transactionCount != int(header.TransactionCount) {
		reader.Failf("expected %d transactions, actual %d", header.TransactionCount, transactionCount)
	}
	batch.setEncoding(encoded, reader.Offset())
	if hasContents {
		readContents(reader, batch.Submissions)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode batch at height=%d: %w", header.Height, err)
	}
	hashSubmissions(batch.Submissions)
	return batch, nil
}

// CheckLimits checks the size and counts of the batch and of each submission.
func (batch *Batch) CheckLimits(limits Limits) error {
	if batch.CountBytes() > limits.MaxBatchBytes || len(batch.Submissions) > limits.MaxBatchSubmissions ||
		len(batch.TransactionHashes) > limits.MaxBatchTransactions {
		return NewInvalidError("batch at height=%d has %d bytes, %d submissions and %d transactions, the maxima are %d, %d and %d",
			batch.Header.Height, batch.CountBytes(), len(batch.Submissions), len(batch.TransactionHashes),
			limits.MaxBatchBytes, limits.MaxBatchSubmissions, limits.MaxBatchTransactions)
	}
	for index := range batch.Submissions {
		if err := batch.Submissions[index].CheckLimits(limits); err != nil {
			return err
		}
	}
	return nil
}

// LocateTransaction returns the indexes into Submissions and its Transactions of the transaction
// at position, or false if the batch does not contain it.
func (batch *Batch) LocateTransaction(position Position) (submissionIndex, transactionIndex int, found bool) {
	if !batch.Header.ContainsPosition(position) {
		return 0, 0, false
	}
	transactionIndex = int(position - batch.Header.FirstPosition)
	for transactionIndex >= len(batch.Submissions[submissionIndex].Transactions) {
		transactionIndex -= len(batch.Submissions[submissionIndex].Transactions)
		submissionIndex++
	}
	return submissionIndex, transactionIndex, true
}

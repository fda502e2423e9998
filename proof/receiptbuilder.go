package proof

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/vinterhall/vinterdb/proof/merkle"
)

// The fixed text before each per-transaction value of an encoded receipt, in order.
const (
	receiptNetworkIDPrefix       = `{"type":"receipt","version":1,"network_id":`
	receiptHashPrefix            = `,"transaction_hash":`
	receiptPositionPrefix        = `,"position":`
	receiptHeightPrefix          = `,"height":`
	receiptCommittedPrefix       = `,"outcome":"committed","affected_rows":`
	receiptAbortedPrefix         = `,"outcome":"aborted","affected_rows":`
	receiptAbortPrefix           = `,"abort":`
	receiptTransactionPathPrefix = `,"transaction_path":[`
	receiptOutcomePathPrefix     = `,"outcome_path":[`

	// maxBatchPathLength follows from the 32 bits of Header.TransactionCount.
	maxBatchPathLength = 32
)

// ReceiptSource is the input of NewReceiptBuilder.
type ReceiptSource struct {
	History           *MembershipHistory
	Header            Header
	TransactionHashes []Hash
	// Outcomes are retained and must not be modified.
	Outcomes    []Outcome
	StateDigest Hash

	// Checkpoint is at or above Header.Height, and LogTree covers it.
	Checkpoint Checkpoint
	LogTree    merkle.NodeReader

	// If Statement is at or above Header.Height, it authenticates the outcomes, and LogTree and
	// ResultTree must cover it. Otherwise the replica Node attests to them with its current PrivateKey.
	Statement  *QuorumStatement
	ResultTree merkle.NodeReader
	Node       NodeID
	PrivateKey ed25519.PrivateKey
}

// ReceiptBuilder encodes the receipts of one batch. It is immutable and safe for concurrent use.
type ReceiptBuilder struct {
	networkID       Hash
	header          Header
	outcomes        []Outcome
	transactionTree *merkle.Tree
	outcomeTree     *merkle.Tree
	// suffix is the encoded ReceiptBatch, from its leading comma to the receipt's closing brace.
	suffix []byte
}

// NewReceiptBuilder does the work that a batch's receipts share: at most one signature, and two
// hashes per transaction.
func NewReceiptBuilder(source ReceiptSource) (*ReceiptBuilder, error) {
	if count := int(source.Header.TransactionCount); len(source.TransactionHashes) != count || len(source.Outcomes) != count {
		return nil, fmt.Errorf("build receipts at height=%d: expected %d transactions, actual %d hashes and %d outcomes",
			source.Header.Height, count, len(source.TransactionHashes), len(source.Outcomes))
	}
	builder := &ReceiptBuilder{
		networkID: source.History.genesis.NetworkID, header: source.Header, outcomes: source.Outcomes,
		transactionTree: merkle.NewTree(source.TransactionHashes), outcomeTree: NewOutcomeTree(source.Outcomes),
	}
	batch, err := source.buildBatch(ResultLeaf{source.Header.Height, builder.outcomeTree.Root(), source.StateDigest})
	if err == nil {
		builder.suffix, err = json.Marshal(batch)
	}
	if err != nil {
		return nil, fmt.Errorf("build receipts at height=%d: %w", source.Header.Height, err)
	}
	builder.suffix[0] = ','
	return builder, nil
}

// NewOutcomeTree returns the tree whose root is ComputeOutcomesRoot(outcomes).
func NewOutcomeTree(outcomes []Outcome) *merkle.Tree {
	hashes := make([]Hash, len(outcomes))
	for index := range outcomes {
		hashes[index] = outcomes[index].Hash()
	}
	return merkle.NewTree(hashes)
}

func (source *ReceiptSource) buildBatch(result ResultLeaf) (*ReceiptBatch, error) {
	header, err := ProveHeader(source.LogTree, source.Header, source.Checkpoint.Height)
	if err == nil { // Stored tree nodes have no checksums.
		err = header.Verify(source.Checkpoint.Height, source.Checkpoint.Root)
	}
	if err != nil {
		return nil, err
	}
	batch := &ReceiptBatch{HeaderProof: header, Checkpoint: source.History.ProveCheckpoint(source.Checkpoint), StateDigest: result.StateDigest}
	if source.Statement == nil || source.Statement.LastHeight < result.Height {
		batch.Attestation, err = source.attestResult(result)
		return batch, err
	}
	if header, err = ProveHeader(source.LogTree, source.Header, source.Statement.LastHeight); err != nil {
		return nil, err
	}
	resultProof, err := ProveResult(source.ResultTree, result, source.Statement.LastHeight)
	if err == nil {
		err = errors.Join(header.Verify(source.Statement.LastHeight, source.Statement.LogRoot), resultProof.Verify(&source.Statement.Statement))
	}
	batch.Countersigned = &CountersignedResult{source.History.ProveStatement(*source.Statement), header.LogPath, resultProof.ResultPath}
	return batch, err
}

// attestResult signs with the replica's newest key or, for a transaction that was in flight while
// that key was replaced, with its key at the batch's height.
func (source *ReceiptSource) attestResult(result ResultLeaf) (*Attestation, error) {
	for _, height := range []Height{math.MaxUint64, result.Height} {
		node, _ := source.History.At(height).FindNode(source.Node)
		if node.Role == RoleReplica && node.PublicKey == GetPublicKey(source.PrivateKey) {
			signature := signMessage(source.PrivateKey, buildAttestationMessage(source.History.Latest(), &source.Header, result))
			return &Attestation{NodeSignature{node.ID, signature}, Hash{}, source.History.ProveNodeKey(height, node.ID)}, nil
		}
	}
	return nil, fmt.Errorf("the outcome is not countersigned yet, and the key of node=%d is not a replica's key", source.Node)
}

// Append appends the JSON receipt of the transaction at position. The bytes equal those that
// encoding/json produces for the Receipt. For a committed transaction it allocates only to grow buffer.
func (builder *ReceiptBuilder) Append(buffer []byte, position Position) ([]byte, error) {
	if !builder.header.ContainsPosition(position) {
		return buffer, fmt.Errorf("build receipt: position=%d is outside the batch at height=%d", position, builder.header.Height)
	}
	index := uint64(position - builder.header.FirstPosition)
	buffer = appendQuotedHash(append(buffer, receiptNetworkIDPrefix...), builder.networkID)
	buffer = appendQuotedHash(append(buffer, receiptHashPrefix...), builder.transactionTree.GetLeaf(index))
	buffer = strconv.AppendUint(append(buffer, receiptPositionPrefix...), uint64(position), 10)
	buffer = strconv.AppendUint(append(buffer, receiptHeightPrefix...), uint64(builder.header.Height), 10)
	if outcome := &builder.outcomes[index]; outcome.IsCommitted() {
		buffer = strconv.AppendUint(append(buffer, receiptCommittedPrefix...), outcome.AffectedRows, 10)
	} else {
		buffer = strconv.AppendUint(append(buffer, receiptAbortedPrefix...), outcome.AffectedRows, 10)
		abort, err := json.Marshal(Abort{outcome.Code, outcome.Table, outcome.Key, outcome.WinningPosition, outcome.normalizeDetail()})
		if err != nil {
			return buffer, fmt.Errorf("build receipt at position=%d: %w", position, err)
		}
		buffer = append(append(buffer, receiptAbortPrefix...), abort...)
	}
	buffer = appendPathMember(buffer, receiptTransactionPathPrefix, builder.transactionTree, index)
	buffer = appendPathMember(buffer, receiptOutcomePathPrefix, builder.outcomeTree, index)
	return append(buffer, builder.suffix...), nil
}

func appendPathMember(buffer []byte, prefix string, tree *merkle.Tree, index uint64) []byte {
	var scratch [maxBatchPathLength]Hash
	path := tree.AppendPath(scratch[:0], index)
	if len(path) == 0 {
		return buffer
	}
	buffer = append(buffer, prefix...)
	for _, hash := range path {
		buffer = append(appendQuotedHash(buffer, hash), ',')
	}
	buffer[len(buffer)-1] = ']'
	return buffer
}

func appendQuotedHash(buffer []byte, hash Hash) []byte {
	return append(hex.AppendEncode(append(buffer, '"'), hash[:]), '"')
}

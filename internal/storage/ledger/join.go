package ledger

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// JoinPoint is a verified height after which a new ledger can start. Its encoding is a quorum statement, the
// configuration changes up to it, the header and log path of each, and its last header with the tree's cover before it.
type JoinPoint struct {
	Statement proof.QuorumStatement
	history   *proof.MembershipHistory
	base      base
}

// EncodeJoinPoint returns the join point at the end of a statement about this ledger.
func (ledger *batchReader) EncodeJoinPoint(statement *proof.QuorumStatement) ([]byte, error) {
	height := statement.LastHeight
	history := ledger.Membership().TruncateAfter(height)
	buffer := AppendChanges(statement.Append(nil), history, 0, height)
	for _, applied := range history.Changes() {
		header, headerErr := ledger.ReadHeader(applied.Height)
		path, err := ledger.ProveInclusion(applied.Height, height)
		if err := errors.Join(headerErr, err); err != nil {
			return nil, err
		}
		buffer = proof.AppendHashes(canon.AppendBytes(buffer, header.Append(nil)), path)
	}
	header, headerErr := ledger.ReadHeader(height)
	cover, err := merkle.AppendCover(nil, ledger.tree, 0, uint64(height)-1)
	return proof.AppendHashes(canon.AppendBytes(buffer, header.Append(nil)), cover), errors.Join(headerErr, err)
}

// VerifyJoinPoint decodes an untrusted result of EncodeJoinPoint.
func VerifyJoinPoint(genesis *proof.Genesis, encoded []byte) (*JoinPoint, error) {
	history, err := proof.NewMembershipHistory(genesis)
	if err != nil {
		return nil, err
	}
	reader := canon.NewReader(encoded)
	point := &JoinPoint{Statement: proof.ReadQuorumStatement(&reader), history: ReadChanges(&reader, history)}
	height, root := point.Statement.LastHeight, point.Statement.LogRoot
	if err := errors.Join(reader.Err(), point.Statement.Verify(point.history.At(height))); err != nil {
		return nil, err
	}
	// The statement's membership hash shows that no change before the last batch is missing.
	var lastChangeHash proof.Hash
	for _, applied := range point.history.Changes() {
		header, headerErr := proof.DecodeHeader(reader.ReadBytes())
		path := proof.ReadHashes(&reader)
		err := merkle.VerifyInclusion(header.Hash(), uint64(applied.Height)-1, uint64(height), path, root)
		if headerErr != nil || err != nil || header.ConfigChangeHash != applied.Change.Hash() {
			return nil, proof.NewInvalidError("the batch at height=%d does not have the claimed configuration change", applied.Height)
		}
		if applied.Height == height {
			lastChangeHash = header.ConfigChangeHash
		}
	}
	header, headerErr := proof.DecodeHeader(reader.ReadBytes())
	cover := proof.ReadHashes(&reader)
	frontier, err := merkle.NewFrontier(uint64(height)-1, cover)
	if err := errors.Join(headerErr, err, reader.Finish()); err != nil {
		return nil, err
	}
	frontier.Append(header.Hash())
	if frontier.Root() != root || header.Height != height || header.ConfigChangeHash != lastChangeHash || point.history.At(height).Hash != point.Statement.MembershipHash {
		return nil, proof.NewInvalidError("the header and membership at height=%d do not match the statement with log root %s", height, root)
	}
	point.base = base{header, frontier}
	return point, nil
}

// GetMembership returns the membership that follows the statement.
func (point *JoinPoint) GetMembership() *proof.Membership { return point.history.Latest() }

// GetStatementMembership returns the membership whose verifiers sign the statement.
func (point *JoinPoint) GetStatementMembership() *proof.Membership {
	return point.history.At(point.Statement.LastHeight)
}

// CreateLedger atomically replaces the closed ledger in options.Directory with one whose batches are all pruned.
func (point *JoinPoint) CreateLedger(options Options) error {
	fileSystem, staging := options.FS, options.Directory+".new"
	err := durable.MakeDirectory(fileSystem, staging)
	if err == nil {
		encodedPoint := syncPoint{height: point.base.header.Height, history: point.history}.encode()
		err = errors.Join(
			baseFormat.WriteFile(fileSystem, fileSystem.PathJoin(staging, baseFileName), point.base.encode()),
			prunableSyncPointFormat.WriteFile(fileSystem, fileSystem.PathJoin(staging, syncPointFileName), encodedPoint))
	}
	if err != nil {
		return fmt.Errorf("create ledger %s: %w", staging, err)
	}
	return durable.ReplaceDirectory(fileSystem, options.Directory, staging)
}

// Package claim defines and verifies proofs about table contents: rows, their absence, complete key
// ranges, changes and exports. Each proof rests on one countersigned statement and needs only the
// genesis file. docs/reference/proof-formats.md specifies the documents.
package claim

import (
	"cmp"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The document types that this package verifies.
const (
	TypeRows           proof.DocumentType = "rows"
	TypeChanges        proof.DocumentType = "changes"
	TypeExport         proof.DocumentType = "export"
	TypeDatabaseExport proof.DocumentType = "database_export"
	TypeTables         proof.DocumentType = "tables"
	TypeTransactions   proof.DocumentType = "transactions"
)

// StateProof proves the size and root of the table tree at one height.
type StateProof struct {
	Height       proof.Height `json:"height"`
	OutcomesRoot proof.Hash   `json:"outcomes_root"`
	TableCount   uint64       `json:"table_count"`
	TableRoot    proof.Hash   `json:"table_root"`
	ResultPath   []proof.Hash `json:"result_path,omitempty"`
}

// TableProof proves the summary of a table under a StateProof, or that the table has no version.
type TableProof = merkle.Lookup[proof.TableSummary]

func (state *StateProof) verify(statement *proof.Statement, height proof.Height) error {
	if state.Height != height {
		return proof.NewInvalidError("expected the state at height=%d, actual %d", height, state.Height)
	}
	leaf := proof.ResultLeaf{Height: height, OutcomesRoot: state.OutcomesRoot, StateDigest: proof.HashStateDigest(state.TableCount, state.TableRoot)}
	result := proof.ResultProof{ResultLeaf: leaf, ResultPath: state.ResultPath}
	return result.Verify(statement)
}

// verifyTable returns the summary of table id in a verified state.
func (state *StateProof) verifyTable(lookup *TableProof, id table.ID) (proof.TableSummary, error) {
	summary, found, err := lookup.Verify(state.TableCount, state.TableRoot, func(summary proof.TableSummary) int {
		return cmp.Compare(summary.Table, id)
	})
	if err != nil {
		return proof.TableSummary{}, fmt.Errorf("summary of table=%d at height=%d: %w", id, state.Height, err)
	}
	if !found {
		return proof.TableSummary{Table: id, VersionRoot: merkle.EmptyRoot(), BitmapRoot: merkle.EmptyRoot()}, nil
	}
	return summary, nil
}

// VersionProof proves one entry of a table's version log.
type VersionProof struct {
	Index   proof.VersionIndex `json:"index"`
	Encoded proof.Bytes        `json:"encoded"`
	Path    []proof.Hash       `json:"path,omitempty"`
}

func (versionProof *VersionProof) verify(summary proof.TableSummary) (proof.Version, error) {
	err := merkle.VerifyInclusion(proof.HashVersion(versionProof.Encoded), uint64(versionProof.Index), summary.VersionCount, versionProof.Path, summary.VersionRoot)
	if err != nil {
		return proof.Version{}, fmt.Errorf("version index=%d of table=%d: %w", versionProof.Index, summary.Table, err)
	}
	return proof.DecodeVersion(versionProof.Encoded)
}

// verifyFirstAfter returns the key of a version that proves that the key had none up to height.
func (versionProof *VersionProof) verifyFirstAfter(summary proof.TableSummary, height proof.Height) (key []byte, _ error) {
	version, err := versionProof.verify(summary)
	if err == nil && (version.HasPrevious || version.Height <= height) {
		err = proof.NewInvalidError("version index=%d is not its key's first, or not after height=%d", versionProof.Index, height)
	}
	return version.Key, err
}

// LiveProof proves one leaf of a table's live bitmap.
type LiveProof struct {
	Leaf proof.Bytes  `json:"leaf"`
	Path []proof.Hash `json:"path,omitempty"`
}

func (live *LiveProof) verify(summary proof.TableSummary, index proof.VersionIndex) error {
	if len(live.Leaf) != proof.BitmapLeafBytes {
		return proof.NewInvalidError("expected a bitmap leaf of %d bytes, actual %d", proof.BitmapLeafBytes, len(live.Leaf))
	}
	leaf := (*proof.BitmapLeaf)(live.Leaf)
	if !leaf.IsLive(index) {
		return proof.NewInvalidError("version index=%d of table=%d is superseded", index, summary.Table)
	}
	err := merkle.VerifyInclusion(leaf.Hash(), uint64(index/proof.BitmapLeafBits), proof.CountBitmapLeaves(summary.VersionCount), live.Path, summary.BitmapRoot)
	if err != nil {
		return fmt.Errorf("live bit of version index=%d of table=%d: %w", index, summary.Table, err)
	}
	return nil
}

// RowProof proves that a version was the newest of its key at some height. It needs only the trees
// of a later height: either the version's successor is above the height, or it is still live.
type RowProof struct {
	VersionProof
	Successor *VersionProof `json:"successor,omitempty"`
	Live      *LiveProof    `json:"live,omitempty"`
}

// verifyAt returns the version. summary must be from height or later.
func (row *RowProof) verifyAt(summary proof.TableSummary, height proof.Height) (proof.Version, error) {
	version, successor, err := row.verifyLifetime(summary, height)
	if err == nil && successor != nil && successor.Height <= height {
		err = proof.NewInvalidError("version index=%d was superseded at height=%d, not after height=%d", row.Index, successor.Height, height)
	}
	return version, err
}

// verifyLifetime returns a version that was written up to height, and its successor unless it is live in summary.
func (row *RowProof) verifyLifetime(summary proof.TableSummary, height proof.Height) (version proof.Version, successor *proof.Version, err error) {
	version, err = row.verify(summary)
	switch {
	case err != nil:
	case version.Height > height:
		err = proof.NewInvalidError("version index=%d was written at height=%d, after height=%d", row.Index, version.Height, height)
	case (row.Successor == nil) == (row.Live == nil):
		err = proof.NewInvalidError(`version index=%d: expected exactly one of the members "successor" and "live"`, row.Index)
	case row.Live != nil:
		err = row.Live.verify(summary, row.Index)
	default:
		successor, err = row.verifySuccessor(summary)
	}
	return version, successor, err
}

func (row *RowProof) verifySuccessor(summary proof.TableSummary) (*proof.Version, error) {
	successor, err := row.Successor.verify(summary)
	if err == nil && (!successor.HasPrevious || successor.Previous != row.Index) {
		err = proof.NewInvalidError("version index=%d is not the successor of index=%d", row.Successor.Index, row.Index)
	}
	return &successor, err
}

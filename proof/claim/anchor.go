package claim

import (
	"cmp"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
)

// Anchor starts every document of this package. It proves a height, optionally the time at which that height
// was current, and the roots that the remainder of the document leads to.
type Anchor struct {
	proof.Envelope
	Height    proof.Height         `json:"height"`
	Time      *TimeProof           `json:"time,omitempty"`
	Statement proof.StatementProof `json:"statement"`
	// Batch is the header at Height.
	Batch proof.HeaderProof `json:"batch"`
	// State and Catalog are at the statement's last height.
	State   StateProof `json:"state"`
	Catalog TableProof `json:"catalog"`
}

// TimeProof proves that Anchor.Height is the last height with a timestamp of at most Timestamp.
type TimeProof struct {
	Timestamp proof.Timestamp   `json:"timestamp"`
	NextBatch proof.HeaderProof `json:"next_batch"`
}

func (timeProof *TimeProof) verify(statement *proof.Statement, header *proof.Header) error {
	if timeProof == nil {
		return nil
	}
	next := &timeProof.NextBatch.Header
	if next.Height != header.Height+1 || header.Timestamp > timeProof.Timestamp || next.Timestamp <= timeProof.Timestamp {
		return proof.NewInvalidError("the batches at height=%d (%s) and height=%d (%s) are not adjacent around time=%s",
			header.Height, header.Timestamp, next.Height, next.Timestamp, timeProof.Timestamp)
	}
	return timeProof.NextBatch.Verify(statement.LastHeight, statement.LogRoot)
}

// VerifiedAnchor is what an authentic Anchor establishes.
type VerifiedAnchor struct {
	Statement proof.Statement
	// SigningParties are the names of the parties that countersigned Statement.
	SigningParties []string
	// PartyNames has the parties that the genesis file and the statement's key changes name.
	PartyNames proof.PartyNames
	Header     proof.Header
	// Time, unless nil, is a time at which Header.Height was the newest height.
	Time *proof.Timestamp

	catalog proof.TableSummary
	// membership has the keys that signed Statement, and keyChanges lead to it from the genesis file.
	membership *proof.Membership
	keyChanges proof.KeyChanges
}

func (anchor *Anchor) verifyAnchor(trust *proof.Trust, expectedType proof.DocumentType, expectedVersion uint32) (*VerifiedAnchor, error) {
	if err := trust.VerifyVersionedEnvelope(anchor.Envelope, expectedType, expectedVersion); err != nil {
		return nil, err
	}
	if anchor.Version != expectedVersion {
		return nil, proof.NewInvalidError("expected a document of version=%d, actual %d", expectedVersion, anchor.Version)
	}
	membership, err := trust.VerifyStatement(&anchor.Statement)
	keyChanges, expansionErr := trust.ExpandKeyChanges(anchor.Statement.KeyChangesAfter, anchor.Statement.KeyChanges)
	if err := cmp.Or(err, expansionErr); err != nil {
		return nil, err
	}
	statement, header := &anchor.Statement.Statement, &anchor.Batch.Header
	if header.Height != anchor.Height {
		return nil, proof.NewInvalidError("height=%d differs from the header's height=%d", anchor.Height, header.Height)
	}
	catalog, catalogErr := anchor.State.verifyTable(&anchor.Catalog, history.CatalogTableID)
	err = cmp.Or(
		anchor.Batch.Verify(statement.LastHeight, statement.LogRoot),
		anchor.Time.verify(statement, header),
		anchor.State.verify(statement, statement.LastHeight),
		catalogErr)
	if err != nil {
		return nil, err
	}
	verified := &VerifiedAnchor{
		Statement: *statement, SigningParties: membership.ListSigningParties(anchor.Statement.Signatures),
		PartyNames: trust.ListPartyNames(keyChanges), Header: *header, catalog: catalog, membership: membership, keyChanges: keyChanges,
	}
	if anchor.Time != nil {
		verified.Time = new(anchor.Time.Timestamp)
	}
	return verified, nil
}

// RangeStart is the first height of a range that ends at an anchor's height.
type RangeStart struct {
	FromHeight proof.Height    `json:"from_height"`
	FromTime   *StartTimeProof `json:"from_time,omitempty"`
}

// StartTimeProof proves that FromHeight is the first height with a timestamp of at least Timestamp.
type StartTimeProof struct {
	Timestamp proof.Timestamp   `json:"timestamp"`
	Batch     proof.HeaderProof `json:"batch"`
	// PreviousBatch is omitted for height 1.
	PreviousBatch *proof.HeaderProof `json:"previous_batch,omitempty"`
}

func (start RangeStart) verifyStart(anchor *VerifiedAnchor) error {
	if start.FromHeight < 1 || start.FromHeight > anchor.Header.Height {
		return proof.NewInvalidError("from_height=%d is outside [1, %d]", start.FromHeight, anchor.Header.Height)
	}
	if start.FromTime == nil {
		return nil
	}
	timestamp, first, previous := start.FromTime.Timestamp, &start.FromTime.Batch, start.FromTime.PreviousBatch
	if first.Header.Height != start.FromHeight || first.Header.Timestamp < timestamp || (previous == nil) != (start.FromHeight == 1) ||
		previous != nil && (previous.Header.Height != start.FromHeight-1 || previous.Header.Timestamp >= timestamp) {
		return proof.NewInvalidError("from_height=%d is not the first height from time=%s on", start.FromHeight, timestamp)
	}
	statement := &anchor.Statement
	return cmp.Or(first.Verify(statement.LastHeight, statement.LogRoot), cmp.Or(previous, first).Verify(statement.LastHeight, statement.LogRoot))
}

package claim

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Disclosure opens one payload, and so the confidential values of the versions that refer to it.
type Disclosure struct {
	Position   proof.Position `json:"position"`
	Index      uint32         `json:"index"`
	PayloadKey proof.Bytes    `json:"payload_key"`
	Payload    proof.Bytes    `json:"payload"`
}

func (disclosure *Disclosure) getID() table.PayloadID {
	return table.PayloadID{Position: uint64(disclosure.Position), Index: disclosure.Index}
}

// CompareDisclosures gives the order of the disclosures in a document.
func CompareDisclosures(left, right Disclosure) int {
	return cmp.Or(cmp.Compare(left.Position, right.Position), cmp.Compare(left.Index, right.Index))
}

// decrypt returns nil if the author attached a payload that no key opens. A wrong key is an error, because it proves nothing.
func (disclosure *Disclosure) decrypt(networkID proof.Hash, cell *table.Cell) ([]byte, error) {
	if len(disclosure.Payload) != int(cell.Length) || sha256.Sum256(disclosure.Payload) != cell.Hash || len(disclosure.PayloadKey) != confidential.PayloadKeyLength {
		return nil, proof.NewInvalidError("the disclosure of position=%d index=%d has another payload than its cell, or a key of another length", cell.Position, cell.Index)
	}
	authorship := confidential.Authorship{NetworkID: networkID, Author: cell.Author}
	plaintext, err := authorship.Decrypt(disclosure.Payload, confidential.PayloadKey(disclosure.PayloadKey))
	if errors.Is(err, confidential.ErrWrongKey) {
		return nil, proof.NewInvalidError("the disclosure of position=%d index=%d has a wrong key", cell.Position, cell.Index)
	}
	return plaintext, nil
}

// PayloadStatus says what a document shows of a payload.
type PayloadStatus uint8

// The values of a payload stay sealed unless it is one of the two that are disclosed.
const (
	PayloadUndisclosed PayloadStatus = iota
	PayloadDisclosed
	// PayloadDisclosedWithDropped also has the values of dropped columns, which no report shows.
	PayloadDisclosedWithDropped
	// PayloadInvalid is proof that the payload's author attached no valid values.
	PayloadInvalid
	// PayloadDeclaredErased occurs only in an export. It is the exporter's claim, which nothing proves.
	PayloadDeclaredErased
)

// PayloadCounts has the number of distinct payloads for each PayloadStatus.
type PayloadCounts [PayloadDeclaredErased + 1]uint64

// openRule replaces the sealed values of rule in a decoded row if plaintext is valid.
func openRule(values []table.Value, schema *table.Schema, rule *table.ConfidentialRule, cell *table.Cell, plaintext []byte) PayloadStatus {
	opened := slices.Clone(values)
	if confidential.DecodePlaintext(opened, schema, rule, cell.LastColumn, plaintext) != nil {
		return PayloadInvalid
	}
	if copy(values, opened); confidential.HasDroppedColumn(rule, plaintext) {
		return PayloadDisclosedWithDropped
	}
	return PayloadDisclosed
}

// Payloads describes the payloads of a document's rows.
type Payloads struct {
	networkID proof.Hash
	// unused has the disclosures that no row has needed yet, and plaintexts the content of the others.
	unused     map[table.PayloadID]*Disclosure
	plaintexts map[table.PayloadID][]byte
	// Statuses has an element for each payload.
	Statuses        map[table.PayloadID]PayloadStatus
	ErasureRequests []ErasureRequest
}

func newPayloads(networkID proof.Hash, disclosures []Disclosure) (*Payloads, error) {
	payloads := &Payloads{networkID, map[table.PayloadID]*Disclosure{}, map[table.PayloadID][]byte{}, map[table.PayloadID]PayloadStatus{}, nil}
	for index := range disclosures {
		if index > 0 && CompareDisclosures(disclosures[index-1], disclosures[index]) >= 0 {
			return nil, proof.NewInvalidError("disclosures[%d] is repeated or out of ascending order", index)
		}
		payloads.unused[disclosures[index].getID()] = &disclosures[index]
	}
	return payloads, nil
}

// OpenRow replaces the sealed values of a decoded row that the document discloses. payloads may be nil.
func (payloads *Payloads) OpenRow(schema *table.Schema, values []table.Value) error {
	if payloads == nil {
		return nil
	}
	return schema.VisitCells(values, func(rule *table.ConfidentialRule, cell *table.Cell) (err error) {
		if disclosure := payloads.unused[cell.PayloadID]; disclosure != nil {
			delete(payloads.unused, cell.PayloadID)
			payloads.plaintexts[cell.PayloadID], err = disclosure.decrypt(payloads.networkID, cell)
		}
		status := PayloadUndisclosed
		if plaintext, isDisclosed := payloads.plaintexts[cell.PayloadID]; isDisclosed {
			status = openRule(values, schema, rule, cell, plaintext)
		}
		payloads.Statuses[cell.PayloadID] = max(payloads.Statuses[cell.PayloadID], status)
		return err
	})
}

// checkAllUsed rejects a disclosure that belongs to no row, and that a reader could mistake for verified.
func (payloads *Payloads) checkAllUsed() error {
	if len(payloads.unused) == 0 {
		return nil
	}
	first := slices.MinFunc(slices.Collect(maps.Values(payloads.unused)), func(left, right *Disclosure) int { return CompareDisclosures(*left, *right) })
	return proof.NewInvalidError("the disclosure of position=%d index=%d belongs to no row of the document", first.Position, first.Index)
}

// VisitRows calls visit with the decoded values of each row.
func (verified *VerifiedRows) VisitRows(visit func(*table.Schema, []table.Value) error) error {
	for _, row := range verified.Rows {
		if err := visit(verified.Schema, row.Values); err != nil {
			return err
		}
	}
	return nil
}

// VisitRows calls visit with each old and new row that has confidential columns. Their values are sealed.
func (verified *VerifiedChanges) VisitRows(visit func(*table.Schema, []table.Value) error) error {
	for index := range verified.Changes {
		change := &verified.Changes[index]
		for _, row := range [...][]byte{change.OldRow, change.Row} {
			if row == nil || !change.Schema.HasConfidentialColumns() {
				continue
			}
			values := make([]table.Value, len(change.Schema.Columns))
			if err := change.Schema.DecodeRow(values, row); err != nil {
				return err
			} else if err := visit(change.Schema, values); err != nil {
				return err
			}
		}
	}
	return nil
}

func verifyDisclosures(networkID proof.Hash, disclosures []Disclosure, visitRows rowVisitFunc) (*Payloads, error) {
	payloads, err := newPayloads(networkID, disclosures)
	if err == nil {
		err = visitRows(payloads.OpenRow)
	}
	if err != nil {
		return nil, err
	}
	return payloads, payloads.checkAllUsed()
}

// After the record of a row, the stream of an export with HasDisclosures has one of these bytes for each of that row's cells.
const (
	streamCellClosed byte = iota
	// streamCellDisclosed is followed by the payload's key and the payload.
	streamCellDisclosed
	streamCellErased
)

// AppendStreamDisclosure appends what the stream of an export with HasDisclosures has for a cell. disclosure may be nil.
func AppendStreamDisclosure(buffer []byte, disclosure *Disclosure, isErased bool) []byte {
	switch {
	case isErased:
		return append(buffer, streamCellErased)
	case disclosure == nil:
		return append(buffer, streamCellClosed)
	}
	return append(append(append(buffer, streamCellDisclosed), disclosure.PayloadKey...), disclosure.Payload...)
}

// streamOpener reads the disclosures between the records of an export's stream.
type streamOpener struct {
	input          *bufio.Reader
	networkID      proof.Hash
	hasDisclosures bool
	counts         *PayloadCounts
}

// openRow is Payloads.OpenRow for a row whose disclosures are next in the input.
func (opener *streamOpener) openRow(schema *table.Schema, values []table.Value) error {
	return schema.VisitCells(values, func(rule *table.ConfidentialRule, cell *table.Cell) error {
		status := PayloadUndisclosed
		if opener.hasDisclosures {
			disclosure, isErased, err := readStreamDisclosure(opener.input, cell)
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				return proof.NewInvalidError("the stream is truncated")
			} else if err != nil {
				return err
			} else if isErased {
				schema.MarkErased(values, rule)
				status = PayloadDeclaredErased
			} else if disclosure != nil {
				plaintext, err := disclosure.decrypt(opener.networkID, cell)
				if err != nil {
					return err
				}
				status = openRule(values, schema, rule, cell, plaintext)
			}
		}
		opener.counts[status]++
		return nil
	})
}

func readStreamDisclosure(input *bufio.Reader, cell *table.Cell) (_ *Disclosure, isErased bool, _ error) {
	switch flag, err := input.ReadByte(); {
	case err != nil || flag == streamCellClosed || flag == streamCellErased:
		return nil, flag == streamCellErased, err
	case flag != streamCellDisclosed || cell.Length > maxRecordBytes:
		return nil, false, proof.NewInvalidError("a disclosure has flag=%d and length=%d, expected at most 2 and %d", flag, cell.Length, maxRecordBytes)
	}
	content := make([]byte, confidential.PayloadKeyLength+cell.Length)
	_, err := io.ReadFull(input, content)
	return &Disclosure{PayloadKey: content[:confidential.PayloadKeyLength], Payload: content[confidential.PayloadKeyLength:]}, false, err
}

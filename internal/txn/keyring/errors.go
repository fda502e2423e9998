package keyring

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Reason says why a value cannot be read.
type Reason uint8

// Only NotFetched is temporary.
const (
	NotReader Reason = iota + 1
	// Invalid blames a dishonest writer.
	Invalid
	NotFetched
	Lost
	Erased
	// OtherSecret means that the party's private key is encrypted under a secret that this node does not have.
	OtherSecret
	// NotExported and DeclaredErased occur only in queries of an export.
	NotExported
	DeclaredErased
)

var reasonTexts = [...]string{
	NotReader:      "this party is not one of its readers",
	Invalid:        "its writer made it invalid",
	NotFetched:     "this node has not fetched it yet, or has yet to apply an erasure request",
	Lost:           "no node has its payload",
	Erased:         "it was erased",
	OtherSecret:    "this node's party_secret_file does not open the party's reader key",
	NotExported:    "the export does not open it",
	DeclaredErased: "the exporting verifier declared it erased",
}

func (reason Reason) String() string { return reasonTexts[reason] }

// UnreadableError reports a confidential value that this node cannot read.
type UnreadableError struct {
	Reason Reason
	// Author is the party that attached the payload. For Invalid it is the party at fault, which may have only changed the readers.
	Author proof.PartyID
	// IsBadWrap says that the cell has no key for its payload, which may itself be valid.
	IsBadWrap bool
	// ErasureHeight, unless it is 0, is that of the request that erased the value.
	ErasureHeight proof.Height
}

func (err *UnreadableError) Error() string {
	return "the confidential value cannot be read: " + err.Reason.String()
}

// ErrWriterNotReader is returned for a write that the writing party could not read, or that replaces such a value.
var ErrWriterNotReader = errors.New("the writer of a confidential value must be one of its readers")

// ReaderError reports a reader that cannot be given a value.
type ReaderError struct {
	// Column is nil for a party that the rule itself names.
	Column *table.Column
	Name   string
	// LacksKey is set if Name is that of a current party.
	LacksKey bool
}

func (err *ReaderError) Error() string {
	if err.LacksKey {
		return fmt.Sprintf("party %q has not published a reader key yet; its replica nodes do so when they run", err.Name)
	}
	return fmt.Sprintf("reader column %q has %v, which is not exactly the name of a current party", err.Column.Name, table.NewString(err.Name))
}

package exportdb

import (
	"bufio"
	"context"
	"os"
	"path/filepath"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// closedSetID and erasedSetID name reader sets without members.
const closedSetID, erasedSetID = 1, 2

// disclosedValues lets the SQL engine read what exports disclose, as a node reads columns under SELECT BY ALL. Each other
// confidential value gets an empty reader set. A payload's position is its offset in file plus 1.
type disclosedValues struct {
	networkID proof.Hash
	file      *os.File
	writer    *bufio.Writer
	size      uint64
}

func createDisclosedValues(directory string, store *state.Store, networkID proof.Hash) (*disclosedValues, error) {
	if err := commitBatch(store, func(writer *state.Writer) error {
		for _, id := range []proof.Position{closedSetID, erasedSetID} {
			row := (&catalog.ReaderSet{ID: id}).EncodeRows()[0]
			if _, err := writer.Put(row.Table, nil, state.Write{Key: row.Key, Data: row.Data, Columns: table.AllColumns}); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(directory, "disclosed-values"))
	return &disclosedValues{networkID: networkID, file: file, writer: bufio.NewWriter(file)}, err
}

// replaceCells takes a row of an export, in which the disclosed values are plaintext.
func (disclosed *disclosedValues) replaceCells(schema *table.Schema, values []table.Value) error {
	for index := range schema.Policy.ConfidentialRules {
		rule := &schema.Policy.ConfidentialRules[index]
		encoded := &values[schema.GetOrdinal(rule.CellColumn)]
		if encoded.IsNull() {
			continue
		}
		cell, err := table.DecodeCell(*encoded)
		first := values[schema.GetOrdinal(rule.Columns[0])]
		if cell.ReaderSet = closedSetID; first.IsMarkedErased() {
			cell.ReaderSet = erasedSetID
		} else if err == nil && !first.IsSealed() {
			cell.LastColumn = rule.GetLastColumn()
			err = disclosed.addPayload(&cell, confidential.AppendPlaintext(nil, schema, rule, values))
		}
		if err != nil {
			return err
		}
		*encoded = table.NewBytes(cell.AppendEncoding(nil))
	}
	return nil
}

func (disclosed *disclosedValues) addPayload(cell *table.Cell, plaintext []byte) error {
	authorship := confidential.Authorship{NetworkID: disclosed.networkID, Author: cell.Author}
	content, key := authorship.Encrypt(plaintext)
	cell.Position, cell.Length, cell.ReaderSet, cell.WrappedKey = disclosed.size+1, uint32(len(content)), 0, confidential.PublicSetKey.WrapKey(key)
	disclosed.size += uint64(len(content))
	_, err := disclosed.writer.Write(content)
	return err
}

// finish returns the keyring that reads the values.
func (disclosed *disclosedValues) finish(node readOnlyNode) (*keyring.Keyring, error) {
	config := keyring.Config{Store: node.store, Payloads: disclosed, GetMembership: node.ledger.Membership().Latest, ExplainExclusion: explainExclusion}
	return keyring.New(config), disclosed.writer.Flush()
}

func explainExclusion(cell *table.Cell) keyring.Reason {
	if cell.ReaderSet == erasedSetID {
		return keyring.DeclaredErased
	}
	return keyring.NotExported
}

// ReadPayload implements payload.Reader.
func (disclosed *disclosedValues) ReadPayload(_ context.Context, reference payload.Reference, buffer []byte) ([]byte, error) {
	extended := append(buffer, make([]byte, reference.Length)...)
	_, err := disclosed.file.ReadAt(extended[len(buffer):], int64(reference.Position)-1)
	return extended, err
}

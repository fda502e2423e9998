// Package record writes a ledger with every operator, command, column type and outcome, many of which no honest
// origin submits. Copy this directory into test/ of a release's source tree, and run it there:
//
//	go test ./test/record -output /path/to/testdata/COMMIT.ledger.gz
package record

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

var outputPath = flag.String("output", "", "path of the recorded ledger")

type recorder struct {
	*replaytest.Ledger
	t *testing.T
}

var (
	bigIntType = table.Type{Kind: table.TypeBigInt}
	textType   = table.Type{Kind: table.TypeText, Length: table.LongBlobLength, Collation: table.Collation0900AICI}
	// Every transaction reads largeView. It then exceeds its allowance, so its exact work is in the state digest.
	largeView = catalog.View{Database: "trade", Name: "large", Definition: strings.Repeat("x", txbody.MaxDefinitionBytes)}
)

func TestRecordLedger(t *testing.T) {
	var batches []byte
	r := &recorder{t: t, Ledger: replaytest.New(t, replaytest.Options{
		EditLimits: func(limits *proof.Limits) { limits.ConflictWindowWrites, limits.SchemaStepRows = 64, 4 },
		OnBatch: func(batch *proof.Batch, result *replay.Result) {
			batches = append(canon.AppendBytes(batches, batch.Encoded), result.ResultRoot[:]...)
		},
	})}
	r.RequireCommitted(r.RunCommands(1, txbody.PutView{Database: "trade", Name: largeView.Name, Definition: largeView.Definition}))
	for _, record := range []func(){r.recordOperators, r.recordConversions, r.recordConstraints, r.recordEnvelopes, r.recordCommands, r.recordLimits} {
		record()
		r.Now = r.Now.Add(time.Minute)
	}
	genesis, err := json.Marshal(r.Genesis)
	require.NoError(t, err)
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestCompression)
	_, err = writer.Write(append(canon.AppendBytes(nil, genesis), batches...))
	require.NoError(t, errors.Join(err, writer.Close()))
	require.NoError(t, os.WriteFile(*outputPath, compressed.Bytes(), 0o644))
}

// submitBodies orders the bodies as one batch.
func (r *recorder) submitBodies(party proof.PartyID, bodies ...*txbody.Body) {
	var transactions []proof.Transaction
	for _, body := range bodies {
		metered := *body
		metered.Tables = append([]txbody.TableAccess{{ID: catalog.ViewsID, Reads: []txbody.Read{{Key: largeView.EncodeRow().Key}}}}, body.Tables...)
		transaction := replaytest.NewTransaction(party, &metered)
		transaction.Nonce = 1
		transactions = append(transactions, transaction)
	}
	r.AppendBatch(r.SignSubmission(r.GetReplica(party), transactions...))
	r.Now = r.Now.Add(time.Duration(len(bodies)-1) * 3 * time.Millisecond)
}

// submitWrites orders each write as its own transaction.
func (r *recorder) submitWrites(party proof.PartyID, schema *table.Schema, writes ...txbody.Write) {
	var bodies []*txbody.Body
	for _, write := range writes {
		bodies = append(bodies, r.NewBody(schema, write))
	}
	r.submitBodies(party, bodies...)
}

// submitCommands orders each command as its own transaction.
func (r *recorder) submitCommands(party proof.PartyID, commands ...txbody.Command) {
	var bodies []*txbody.Body
	for _, command := range commands {
		bodies = append(bodies, &txbody.Body{SnapshotHeight: r.Store.Height(), Commands: []txbody.Command{command}})
	}
	r.submitBodies(party, bodies...)
}

func newSchema(name string, types ...table.Type) *table.Schema {
	schema := &table.Schema{Database: "trade", Name: name}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: bigIntType})}
	for index, columnType := range types {
		schema.AddColumn(table.Column{Name: fmt.Sprint("c", index+2), Type: columnType, Nullable: true})
	}
	return schema
}

func (r *recorder) findSchema(name string) *table.Schema {
	return r.Store.Snapshot().Catalog().FindSchema("trade", name)
}

func (r *recorder) newAlter(name string, edit func(*table.Schema)) txbody.AlterTable {
	target := r.findSchema(name).Clone()
	edit(target)
	require.NoError(r.t, target.Finalize())
	return txbody.AlterTable{Schema: target}
}

func encodeID(id int64) []byte { return bigIntType.AppendKeyValue(nil, table.NewInt(id)) }

var samples = []struct {
	columnType table.Type
	text       string
}{
	{bigIntType, "-7"}, {table.Type{Kind: table.TypeDecimal, Precision: 65, Scale: 20}, "12345678901234567890.5"}, {textType, " GroßẠ_ "},
	{table.Type{Kind: table.TypeBigInt, Unsigned: true}, "18446744073709551615"}, {table.Type{Kind: table.TypeFloat}, "0.000244140625"},
	{table.Type{Kind: table.TypeEnum, Members: []string{"2", "1"}}, "1"}, {table.Type{Kind: table.TypeJSON}, `{"a": ["\ud800"]}`},
	{table.Type{Kind: table.TypeDatetime, Scale: 3}, "2027-03-03 23:59:59.6"}, {table.Type{Kind: table.TypeTinyInt}, "2"},
	{table.Type{Kind: table.TypeDouble}, "2.5"}, {table.Type{Kind: table.TypeSmallInt}, "300"}, {table.Type{Kind: table.TypeMediumInt}, "2024"},
	{table.Type{Kind: table.TypeInt}, "0"}, {table.Type{Kind: table.TypeChar, Length: 5, Collation: table.CollationASCIIGeneralCI}, "0"},
	{table.Type{Kind: table.TypeVarChar, Length: 30, Collation: table.CollationUnicodeCI}, "1e2"}, {table.Type{Kind: table.TypeBinary, Length: 4}, "\xff"},
	{table.Type{Kind: table.TypeVarBinary, Length: 30}, "12:00:00"}, {table.Type{Kind: table.TypeBlob, Length: table.BlobLength}, "2027-02-28"},
	{table.Type{Kind: table.TypeDate}, "1969-12-31"}, {table.Type{Kind: table.TypeTime, Scale: 1}, "-100:00:00.5"},
	{table.Type{Kind: table.TypeTimestamp}, "2038-01-19 03:14:08"}, {table.Type{Kind: table.TypeYear}, "0"},
	{table.Type{Kind: table.TypeSet, Members: []string{"1", "2"}}, "1,2"}, {table.Type{Kind: table.TypeBit, Length: 12}, "2000"},
}

func (r *recorder) parseSample(index int) table.Value {
	value, err := samples[index].columnType.Parse(samples[index].text)
	require.NoError(r.t, err)
	return value
}

// recordOperators assigns every operator, over operands of each kind, to a decimal or a text column.
func (r *recorder) recordOperators() {
	const kindCount, decimalResult, textResult = 9, 11, 12
	types, row := []table.Type{}, []table.Value{table.NewInt(1)}
	for index := range kindCount {
		types, row = append(types, samples[index].columnType), append(row, r.parseSample(index))
	}
	schema := r.CreateTable(1, newSchema("operands", append(types, samples[1].columnType, textType)...))
	insert := replaytest.NewInsert(schema, append(row, table.Value{}, table.Value{})...)
	r.submitWrites(1, schema, insert)
	constants := []table.Value{{}, table.NewInt(0), table.NewInt(30), table.NewString(`%gro_a\_%`)}
	for operator := expr.OpMemberName; operator < expr.OpParameter; operator++ {
		var writes []txbody.Write
		for ordinal := 1; ordinal <= kindCount; ordinal++ {
			rightOperands := []expr.Node{expr.NewProposed(schema, ordinal)}
			for _, constant := range constants {
				rightOperands = append(rightOperands, expr.NewConstant(constant))
			}
			for _, right := range rightOperands {
				operands := []expr.Node{expr.NewColumn(schema, ordinal), right, expr.NewConstant(table.NewInt(2))}
				for count := 1; count <= len(operands); count++ {
					for _, collation := range []table.Collation{table.CollationBinary, textType.Collation} {
						encoded := (&expr.Node{Operator: operator, Collation: collation, Operands: operands[:count]}).AppendEncoding(nil, nil)
						result := map[bool]table.ColumnID{false: decimalResult, true: textResult}[slices.Contains(textOperators, operator)]
						write := txbody.Write{Kind: txbody.Upsert, Row: insert.Row, Assignments: []txbody.Assignment{
							{Column: result, Expression: encoded}, {Column: result, IsOnlyIfChanged: true, Expression: encoded},
						}}
						isRepeated := slices.ContainsFunc(writes, func(other txbody.Write) bool { return bytes.Equal(other.Assignments[0].Expression, encoded) })
						if _, err := expr.Decode(encoded, schema); err == nil && !isRepeated && (collation == table.CollationBinary || ordinal == 3) {
							writes = append(writes, write)
						}
					}
				}
			}
		}
		r.submitWrites(1, schema, writes...)
	}
}

var textOperators = []expr.Operator{expr.OpMemberName, expr.OpTrim, expr.OpConcat}

// recordConversions converts an indexed sample of each type to every type.
func (r *recorder) recordConversions() {
	for source := range samples {
		for targets := range slices.Chunk(samples, 12) {
			var creates, alters, drops []txbody.Command
			var inserts []*txbody.Body
			for index := range targets {
				schema := newSchema(fmt.Sprint("t", index), samples[source].columnType)
				require.NoError(r.t, schema.Finalize())
				creates = append(creates, txbody.CreateTable{Schema: schema})
			}
			r.submitCommands(1, creates...)
			for index, target := range targets {
				schema := r.findSchema(fmt.Sprint("t", index))
				inserts = append(inserts, r.NewBody(schema, replaytest.NewInsert(schema, table.NewInt(1), r.parseSample(source))))
				alters = append(alters, r.newAlter(schema.Name, func(schema *table.Schema) {
					schema.Columns[1].Type = target.columnType
					if target.columnType.Kind != table.TypeJSON {
						schema.Columns[1].Nullable, schema.PrimaryKey = false, []table.ColumnID{2}
					}
				}))
			}
			r.submitBodies(1, inserts...)
			r.submitCommands(1, alters...)
			for r.Store.Snapshot().Catalog().HasJobs() {
				r.AppendBatch()
			}
			for index := range targets {
				drops = append(drops, txbody.DropTable{Table: r.findSchema(fmt.Sprint("t", index)).ID})
			}
			r.submitCommands(1, drops...)
		}
	}
}

func (r *recorder) recordConstraints() {
	schema := newSchema("accounts", table.Type{Kind: table.TypeVarChar, Length: 8, Collation: table.CollationGeneralCI}, bigIntType, table.Type{Kind: table.TypeTinyInt})
	schema.Columns[1].Nullable = false
	schema.AddIndex(table.Index{Name: "by_parent", Columns: []table.ColumnID{3}})
	schema.AddIndex(table.Index{Name: "by_code", Columns: []table.ColumnID{4, 2}, PrefixLengths: []uint16{0, 2}, Unique: true})
	schema.ForeignKeys = []table.ForeignKey{{Name: "parent", Columns: []table.ColumnID{3}, ParentColumns: []table.ColumnID{1}}}
	isPositive := expr.NewOperation(expr.OpGreater, expr.NewColumn(schema, 3), expr.NewConstant(table.NewInt(0)))
	schema.Checks = []table.Check{{Name: "positive", Expression: isPositive.AppendEncoding(nil, nil)}}
	permission := table.Permission{Restricted: true, Parties: []table.PartyID{1, 2}}
	schema.Policy = table.Policy{Insert: permission, Update: permission, Delete: permission, OwnerColumn: 2, QuorumControlled: true}
	schema = r.CreateTable(1, schema)
	newRow := func(id int64, owner string, parent, code int64) []table.Value {
		return []table.Value{table.NewInt(id), table.NewString(owner), table.NewInt(parent), table.NewInt(code)}
	}
	newInsert := func(id int64, owner string, parent, code int64) txbody.Write {
		return replaytest.NewInsert(schema, newRow(id, owner, parent, code)...)
	}
	keyReader, rangeReader := r.NewBody(schema), r.NewBody(schema)
	keyReader.Tables[0].Reads, rangeReader.Tables[0].Ranges = []txbody.Read{{Key: encodeID(1)}}, []txbody.Range{{Index: 1}}
	for party := proof.PartyID(1); party <= 3; party++ {
		r.submitWrites(party, schema, newInsert(1, "party1", 1, 1), newInsert(2, "party1", 1, 2), newInsert(3, "party1", 1, 2),
			newInsert(3, "party1", 9, 3), newInsert(3, "party1", 1, 0), newInsert(3, "party1", 1, 128), newInsert(3, "party1 ltd", 1, 3), newInsert(3, "\xff", 1, 3),
			replaytest.NewInsert(schema, table.NewInt(3), table.Value{}, table.Value{}, table.Value{}), replaytest.NewDelete(schema, table.NewInt(1)),
			replaytest.NewUpdate(schema, newRow(2, "party1", 2, 5)...), replaytest.NewDelete(schema, table.NewInt(8)),
			txbody.Write{Kind: txbody.DeferredUpdate, Key: encodeID(8), Allowed: txbody.EffectChanged}, newInsert(4, "party1", 1, 4),
			txbody.Write{Kind: txbody.DeferredDelete, Key: encodeID(4), Condition: schema.Checks[0].Expression})
	}
	for code := range int64(80) {
		r.submitBodies(1, r.NewBody(schema, replaytest.NewUpdate(schema, newRow(2, "party1", 2, 5+code)...)), keyReader, rangeReader)
	}
	appendOnly := r.newAlter("accounts", func(schema *table.Schema) { schema.Policy.AppendOnly = true })
	r.submitCommands(1, appendOnly)
	r.submitCommands(2, appendOnly, txbody.TruncateTable{Table: schema.ID})
	r.submitBodies(1, keyReader, r.NewBody(r.findSchema("accounts"), replaytest.NewDelete(schema, table.NewInt(2))))
}

func (r *recorder) recordEnvelopes() {
	body := txbody.NewPartyRecordBody(1, "record", []byte("value")).AppendEncoding(nil)
	r.submitCommands(1, txbody.FenceIdempotencyKey{Key: []byte("fenced")})
	submission := r.SignSubmission(r.GetReplica(1),
		proof.Transaction{Party: 1, Body: body, IdempotencyKey: []byte("key")}, proof.Transaction{Party: 1, Body: body, IdempotencyKey: []byte("key")},
		proof.Transaction{Party: 1, Body: body, IdempotencyKey: []byte("fenced")}, proof.Transaction{Party: 1, Body: body, Expiry: 1},
		proof.Transaction{Party: 2, Body: body}, proof.Transaction{Party: 1, Body: append([]byte{2}, body[1:]...)},
		replaytest.NewTransaction(1, &txbody.Body{Commands: []txbody.Command{txbody.CreateDatabase{Name: "later", Collation: 11}}}))
	r.AppendBatch(submission, submission)
	var bodies []*txbody.Body
	for id := range catalog.FirstUserTableID {
		bodies = append(bodies, &txbody.Body{SnapshotHeight: r.Store.Height(), Tables: []txbody.TableAccess{{ID: id, SchemaVersion: 1}}})
	}
	r.submitBodies(1, bodies...)
}

func (r *recorder) recordCommands() {
	id := r.CreateTable(1, newSchema("drafts")).ID
	r.submitCommands(1, txbody.CreateDatabase{Name: "bank"}, txbody.PutView{Database: "bank", Name: "report"})
	for _, party := range []proof.PartyID{2, 1} {
		r.submitCommands(party, txbody.CreateDatabase{Name: "BANK"}, txbody.AlterDatabase{Name: "bank", Collation: table.CollationBin},
			txbody.PutView{Database: "bank", Name: "other"}, txbody.DropView{Database: "bank", Name: "other"},
			txbody.PutView{Database: "bank", Name: "report", AllowsReplace: true}, txbody.RenameTable{Table: id, Database: "bank", Name: "loans"},
			txbody.ReserveAutoIncrement{Table: id, Count: 128, Minimum: 1 << 52}, txbody.ReserveAutoIncrement{Table: id, Count: 1 << 52},
			txbody.CancelJob{Table: id}, txbody.TruncateTable{Table: id}, txbody.DropDatabase{Name: "bank"}, txbody.DropDatabase{Name: "bank"})
	}
	id = r.CreateTable(1, newSchema("drafts")).ID
	r.RunCommands(1, txbody.TruncateTable{Table: id}, txbody.TruncateTable{Table: id + 1})
	var alters []txbody.Command
	for index := range 17 {
		id = r.CreateTable(1, newSchema(fmt.Sprint("indexed", index))).ID
		alters = append(alters, r.newAlter(fmt.Sprint("indexed", index), func(schema *table.Schema) { schema.AddIndex(table.Index{Name: "by_id", Columns: schema.PrimaryKey}) }))
	}
	r.submitCommands(1, append(alters, txbody.CancelJob{Table: id - 1})...)
	r.FinishJobs()
}

// recordLimits orders input at and just past each fixed limit.
func (r *recorder) recordLimits() {
	schema := newSchema("documents", textType, textType)
	schema.AddIndex(table.Index{Name: "by_title", Columns: []table.ColumnID{3}})
	schema = r.CreateTable(1, schema)
	newAssignment := func(id int64, node expr.Node) txbody.Write {
		return txbody.Write{Kind: txbody.DeferredUpdate, Key: encodeID(id), Assignments: []txbody.Assignment{{Column: 2, Expression: node.AppendEncoding(nil, nil)}}}
	}
	newText := func(length int) table.Value { return table.NewString(strings.Repeat("x", length)) }
	for excess := range 2 {
		r.submitCommands(1, txbody.PutView{Database: "trade", Name: fmt.Sprint("long", excess), Definition: newText(txbody.MaxDefinitionBytes + excess).Text()},
			txbody.DropDatabase{Name: newText(1000).Text()})
		nested := expr.NewConstant(table.Value{})
		for range expr.MaxDepth - 1 + excess {
			nested = expr.NewOperation(expr.OpNot, nested)
		}
		r.submitWrites(1, schema, replaytest.NewInsert(schema, table.NewInt(int64(excess)), table.Value{}, newText(table.MaxKeyLength-2+excess)),
			newAssignment(0, nested), newAssignment(0, expr.NewConstant(newText(expr.MaxEncodedLength-6+excess))))
		r.RunCommands(1, slices.Repeat([]txbody.Command{txbody.DropTable{}}, txbody.MaxCommands+excess)...)
	}
	r.submitWrites(1, schema, newAssignment(0, expr.NewOperation(expr.OpLike, expr.NewColumn(schema, 1), expr.NewConstant(table.NewString("%"+newText(100).Text()+"y")))))
	var inserts []txbody.Write
	for length := 150; length < 260; length++ {
		inserts = append(inserts, replaytest.NewInsert(schema, table.NewInt(int64(length)), table.Value{}, newText(length)))
	}
	r.submitBodies(1, r.NewBody(schema, inserts...))
	concatenation := expr.NewOperation(expr.OpConcat, slices.Repeat([]expr.Node{expr.NewColumn(schema, 1)}, 1000)...)
	for id := int64(2); id < 10; id++ {
		r.submitWrites(1, schema, replaytest.NewInsert(schema, table.NewInt(id), newText(4000), table.Value{}), newAssignment(id, concatenation))
	}
	r.submitCommands(1, r.newAlter("documents", func(schema *table.Schema) {
		schema.AddIndex(table.Index{Name: "by_id", Columns: schema.PrimaryKey, Unique: true})
	}))
	require.True(r.t, r.Store.Snapshot().Catalog().HasJobs())
	for isRequested := false; r.Store.Snapshot().Catalog().HasJobs(); isRequested = !isRequested {
		r.Now = max(r.Now, replay.ComputeStepTime(r.Store.Snapshot().Catalog().ListJobs(), isRequested).Add(-time.Millisecond))
		for range 2 {
			if isRequested {
				r.AppendBatch(r.SignSubmission(r.GetReplica(1)))
			} else {
				r.AppendBatch()
			}
		}
	}
	lookup := txbody.Write{Kind: txbody.DeferredDelete, Key: encodeID(2), Allowed: txbody.EffectNotMatched}
	for range 2 {
		r.submitWrites(2, r.findSchema("documents"), slices.Repeat([]txbody.Write{lookup}, 80)...)
	}
}

package txbody

import (
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Command changes the catalog or a counter. The types in this file, as values, are all the commands.
//
// If a command needs a quorum, the body counts as its party's vote. Its affected-row count is then the
// number of votes still missing, and the commands run only when that is 0.
type Command interface {
	appendEncoding(buffer []byte) []byte
}

// The first byte of an encoded command.
const (
	tagCreateDatabase = iota + 1
	tagAlterDatabase
	tagDropDatabase
	tagCreateTable
	tagAlterTable
	tagRenameTable
	tagTruncateTable
	tagDropTable
	tagCancelJob
	tagPutView
	tagDropView
	tagReserveAutoIncrement
	tagFenceIdempotencyKey
)

// CreateDatabase adds a database that the transaction's party owns. Every party may create tables in it.
type CreateDatabase struct {
	Name      string
	Collation table.Collation
}

// AlterDatabase changes the default collation of a database.
type AlterDatabase CreateDatabase

// DropDatabase removes a database with its tables and views. The party must be allowed to drop each.
type DropDatabase struct{ Name string }

// CreateTable adds a table. Replay assigns ID, Version and Owner. A foreign key refers to the new table
// itself with ParentTable 0. Schema must be finalized.
type CreateTable struct{ Schema *table.Schema }

// AlterTable replaces a schema. Schema is a modified, finalized Clone of the current one, with ID and
// Version unchanged. If existing rows must be indexed, validated or converted, the command starts a
// catalog.Job, and the old schema stays in force until that completes.
type AlterTable struct{ Schema *table.Schema }

// RenameTable moves a table to another name. It keeps its ID.
type RenameTable struct {
	Table          table.ID
	Database, Name string
}

// TruncateTable replaces a table with an empty one that has a new ID.
type TruncateTable struct{ Table table.ID }

// DropTable removes a table from the catalog. Its versions remain.
type DropTable struct{ Table table.ID }

// CancelJob abandons the running job of a table.
type CancelJob struct{ Table table.ID }

// PutView adds a view, or with AllowsReplace replaces one that the party owns.
type PutView struct {
	Database, Name string
	// Definition and SQLMode are opaque to replay.
	Definition, SQLMode string
	AllowsReplace       bool
}

// DropView removes a view.
type DropView struct{ Database, Name string }

// ReserveAutoIncrement takes Count consecutive values, none below Minimum, from a table's counter. It
// never conflicts. The transaction's affected-row count is the first value. Count 0 only raises the counter.
type ReserveAutoIncrement struct {
	Table          table.ID
	Count, Minimum uint64
}

// FenceIdempotencyKey makes "not committed" final for a key of the transaction's party. Unless the key has
// committed, every later transaction with that key expires if its IdempotencyHeight is below the height of
// the fence. The transaction's affected-row count is the position that committed with the key, or 0.
type FenceIdempotencyKey struct{ Key []byte }

// AppendCommands appends a list of commands as it appears at the end of a body.
func AppendCommands(buffer []byte, commands []Command) []byte {
	buffer = canon.AppendCount(buffer, len(commands))
	for _, command := range commands {
		buffer = command.appendEncoding(buffer)
	}
	return buffer
}

func appendStrings(buffer []byte, values ...string) []byte {
	for _, value := range values {
		buffer = canon.AppendString(buffer, value)
	}
	return buffer
}

func (command CreateDatabase) appendEncoding(buffer []byte) []byte {
	return append(appendStrings(append(buffer, tagCreateDatabase), command.Name), byte(command.Collation))
}

func (command AlterDatabase) appendEncoding(buffer []byte) []byte {
	return append(appendStrings(append(buffer, tagAlterDatabase), command.Name), byte(command.Collation))
}

func (command DropDatabase) appendEncoding(buffer []byte) []byte {
	return appendStrings(append(buffer, tagDropDatabase), command.Name)
}

func (command CreateTable) appendEncoding(buffer []byte) []byte {
	return canon.AppendBytes(append(buffer, tagCreateTable), command.Schema.AppendEncoding(nil))
}

func (command AlterTable) appendEncoding(buffer []byte) []byte {
	return canon.AppendBytes(append(buffer, tagAlterTable), command.Schema.AppendEncoding(nil))
}

func (command RenameTable) appendEncoding(buffer []byte) []byte {
	return appendStrings(canon.AppendUvarint(append(buffer, tagRenameTable), command.Table), command.Database, command.Name)
}

func (command TruncateTable) appendEncoding(buffer []byte) []byte {
	return canon.AppendUvarint(append(buffer, tagTruncateTable), command.Table)
}

func (command DropTable) appendEncoding(buffer []byte) []byte {
	return canon.AppendUvarint(append(buffer, tagDropTable), command.Table)
}

func (command CancelJob) appendEncoding(buffer []byte) []byte {
	return canon.AppendUvarint(append(buffer, tagCancelJob), command.Table)
}

func (command PutView) appendEncoding(buffer []byte) []byte {
	buffer = appendStrings(append(buffer, tagPutView), command.Database, command.Name, command.Definition, command.SQLMode)
	return canon.AppendBool(buffer, command.AllowsReplace)
}

func (command DropView) appendEncoding(buffer []byte) []byte {
	return appendStrings(append(buffer, tagDropView), command.Database, command.Name)
}

func (command ReserveAutoIncrement) appendEncoding(buffer []byte) []byte {
	buffer = canon.AppendUvarint(append(buffer, tagReserveAutoIncrement), command.Table)
	return canon.AppendUvarint(canon.AppendUvarint(buffer, command.Count), command.Minimum)
}

func (command FenceIdempotencyKey) appendEncoding(buffer []byte) []byte {
	return canon.AppendBytes(append(buffer, tagFenceIdempotencyKey), command.Key)
}

func readCommands(reader *canon.Reader) (commands []Command) {
	count := reader.ReadCount(2)
	if count > MaxCommands {
		reader.Failf("%d commands exceed the limit of %d", count, MaxCommands)
	}
	// A decoded schema has a lookup table up to its highest column ID, however short its encoding is.
	remainingColumnIDs := table.MaxColumnID + reader.Remaining()
	for ; count > 0 && reader.Err() == nil; count-- {
		commands = append(commands, readCommand(reader, &remainingColumnIDs))
	}
	return commands
}

func readCommand(reader *canon.Reader, remainingColumnIDs *int) Command {
	tag := reader.ReadUint8()
	switch tag {
	case tagCreateDatabase:
		return CreateDatabase{Name: reader.ReadString(), Collation: table.ReadCollation(reader)}
	case tagAlterDatabase:
		return AlterDatabase{Name: reader.ReadString(), Collation: table.ReadCollation(reader)}
	case tagDropDatabase:
		return DropDatabase{Name: reader.ReadString()}
	case tagCreateTable:
		return CreateTable{Schema: readSchema(reader, remainingColumnIDs)}
	case tagAlterTable:
		return AlterTable{Schema: readSchema(reader, remainingColumnIDs)}
	case tagRenameTable:
		return RenameTable{Table: table.ID(reader.ReadUvarint()), Database: reader.ReadString(), Name: reader.ReadString()}
	case tagTruncateTable:
		return TruncateTable{Table: table.ID(reader.ReadUvarint())}
	case tagDropTable:
		return DropTable{Table: table.ID(reader.ReadUvarint())}
	case tagCancelJob:
		return CancelJob{Table: table.ID(reader.ReadUvarint())}
	case tagPutView:
		return PutView{
			Database: reader.ReadString(), Name: reader.ReadString(), Definition: reader.ReadString(), SQLMode: reader.ReadString(),
			AllowsReplace: reader.ReadBool(),
		}
	case tagDropView:
		return DropView{Database: reader.ReadString(), Name: reader.ReadString()}
	case tagReserveAutoIncrement:
		return ReserveAutoIncrement{Table: table.ID(reader.ReadUvarint()), Count: reader.ReadUvarint(), Minimum: reader.ReadUvarint()}
	case tagFenceIdempotencyKey:
		return FenceIdempotencyKey{Key: reader.ReadBytes()}
	}
	reader.Failf("unknown command tag %d", tag)
	return nil
}

// MaxDefinitionBytes limits an encoded schema and the text of a view, which every node keeps in memory.
// It is part of the format.
const MaxDefinitionBytes = 128 << 10

func readSchema(reader *canon.Reader, remainingColumnIDs *int) *table.Schema {
	encoded := reader.ReadBytes()
	if len(encoded) > MaxDefinitionBytes {
		reader.Failf("schema of %d bytes exceeds the limit of %d", len(encoded), MaxDefinitionBytes)
		return nil
	}
	schema, err := table.DecodeSchema(encoded)
	if err != nil {
		reader.Failf("%v", err)
	} else if *remainingColumnIDs -= int(schema.LastColumnID); *remainingColumnIDs < 0 {
		reader.Failf("the highest column IDs of the schemas exceed their limit by %d", -*remainingColumnIDs)
	}
	return schema
}

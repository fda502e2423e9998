package txbody

import (
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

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
	tagSetDatabasePolicy
	tagCreateTableWithCounter
	tagAlterTableWithCounter
)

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
	return appendDefinition(buffer, tagCreateTable, tagCreateTableWithCounter, command.Schema, command.NextAutoIncrement)
}

func (command AlterTable) appendEncoding(buffer []byte) []byte {
	return appendDefinition(buffer, tagAlterTable, tagAlterTableWithCounter, command.Schema, command.NextAutoIncrement)
}

func appendDefinition(buffer []byte, tag, tagWithCounter byte, schema *table.Schema, nextAutoIncrement uint64) []byte {
	if nextAutoIncrement == 0 {
		return canon.AppendBytes(append(buffer, tag), schema.AppendEncoding(nil))
	}
	return canon.AppendUvarint(canon.AppendBytes(append(buffer, tagWithCounter), schema.AppendEncoding(nil)), nextAutoIncrement)
}

func readNextAutoIncrement(reader *canon.Reader) uint64 {
	const limit = 1 << 53
	next := reader.ReadUvarint()
	if next == 0 || next >= limit {
		reader.Failf("next AUTO_INCREMENT value=%d, expected 1 to %d", next, limit-1)
	}
	return next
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
	case tagCreateTableWithCounter:
		return CreateTable{Schema: readSchema(reader, remainingColumnIDs), NextAutoIncrement: readNextAutoIncrement(reader)}
	case tagAlterTableWithCounter:
		return AlterTable{Schema: readSchema(reader, remainingColumnIDs), NextAutoIncrement: readNextAutoIncrement(reader)}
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
	case tagReportRun:
		return ReportRun{keyrun.ReadBaseRun(reader)}
	case tagSetDatabasePolicy:
		return readSetDatabasePolicy(reader)
	case tagPublishReaderKey:
		return readPublishReaderKey(reader)
	case tagCreateReaderSet:
		return readCreateReaderSet(reader)
	case tagRequestErasure:
		return readRequestErasure(reader)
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
	} else {
		*remainingColumnIDs -= int(schema.LastColumnID)
		if *remainingColumnIDs < 0 {
			reader.Failf("the highest column IDs of the schemas exceed their limit by %d", -*remainingColumnIDs)
		}
	}
	return schema
}

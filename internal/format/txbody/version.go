package txbody

import (
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// getEncodingVersion returns the first byte of the encoding: the lowest format version that can express the
// body, apart from its expressions, which are decoded only when they are used.
func (body *Body) getEncodingVersion() uint32 {
	version := uint32(1)
	if len(body.RequestRecord) > 0 {
		version = 3
	}
	for i := range body.Tables {
		for j := range body.Tables[i].Writes {
			version = max(version, body.Tables[i].Writes[j].getEncodingVersion())
		}
	}
	for _, command := range body.Commands {
		version = max(version, getCommandVersion(command))
	}
	return version
}

func (write *Write) getEncodingVersion() uint32 {
	if write.IsImport {
		return 4
	} else if write.Kind > Upsert || write.Source != nil {
		return 2
	}
	return 1
}

func getCommandVersion(command Command) uint32 {
	switch command := command.(type) {
	case ReportRun:
		return 4
	case CreateDatabase:
		return command.Collation.GetFormatVersion()
	case AlterDatabase:
		return command.Collation.GetFormatVersion()
	case CreateTable:
		return getDefinitionVersion(command.Schema, command.NextAutoIncrement)
	case AlterTable:
		return getDefinitionVersion(command.Schema, command.NextAutoIncrement)
	case DropDatabase, RenameTable, TruncateTable, DropTable, CancelJob, PutView, DropView, ReserveAutoIncrement, FenceIdempotencyKey:
		return 1
	case PublishReaderKey, CreateReaderSet, RequestErasure:
		return 4
	}
	return 2
}

func getDefinitionVersion(schema *table.Schema, nextAutoIncrement uint64) uint32 {
	if nextAutoIncrement != 0 {
		return max(schema.GetFormatVersion(), 3)
	}
	return schema.GetFormatVersion()
}

// getCommandSchema returns the schema that command carries, or nil.
func getCommandSchema(command Command) *table.Schema {
	switch command := command.(type) {
	case CreateTable:
		return command.Schema
	case AlterTable:
		return command.Schema
	}
	return nil
}

// GetFormatVersion returns the lowest format version under which replay decodes the body and all its expressions.
func (body *Body) GetFormatVersion() uint32 {
	version := body.getEncodingVersion()
	for i := range body.Tables {
		for j := range body.Tables[i].Writes {
			version = max(version, body.Tables[i].Writes[j].getExpressionVersion())
		}
	}
	for _, command := range body.Commands {
		if schema := getCommandSchema(command); schema != nil {
			version = max(version, getSchemaExpressionVersion(schema))
		}
	}
	return version
}

func (write *Write) getExpressionVersion() uint32 {
	version := expr.GetEncodedVersion(write.Condition)
	for i := range write.Assignments {
		version = max(version, expr.GetEncodedVersion(write.Assignments[i].Expression))
	}
	return version
}

func getSchemaExpressionVersion(schema *table.Schema) uint32 {
	version := uint32(1)
	for _, check := range schema.Policy.Checks {
		version = max(version, expr.GetEncodedVersion([]byte(check.Expression)))
	}
	for i := range schema.Checks {
		version = max(version, expr.GetEncodedVersion(schema.Checks[i].Expression))
	}
	return version
}

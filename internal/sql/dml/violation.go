package dml

import (
	"errors"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DescribeViolation returns MySQL's error if err reports a violated key, CHECK
// constraint or foreign key, and otherwise nil.
func DescribeViolation(err error) *sqlerror.Error {
	if duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err); isDuplicate {
		written, _ := errors.AsType[rowError](err)
		key := duplicate.GetKey()
		key.Rows = append([][]table.Value{written.values}, key.Rows...)
		return NewDuplicateEntryError(key)
	}
	if violated, isCheck := errors.AsType[*txn.CheckError](err); isCheck {
		return sqlerror.NewError(sqlerror.CodeCheckViolated, "Check constraint '%s' is violated.", violated.Check.Name)
	}
	if violation, _ := errors.AsType[*sqlerror.Error](err); violation != nil && (violation.Code == sqlerror.CodeNoReferencedRow || violation.Code == sqlerror.CodeRowIsReferenced) {
		return violation
	}
	return nil
}

// NewDuplicateEntryError uses MySQL's exact wording, which ORMs parse.
func NewDuplicateEntryError(key keytext.Key) *sqlerror.Error {
	values, _ := key.RestoreValues() // An undecodable key only leaves the entry empty.
	texts := make([]string, len(values))
	for position, value := range values {
		columnType := &key.Schema.Columns[key.Index.Ordinals()[position]].Type
		texts[position] = columnType.FormatValue(value)
		if columnType.IsBinaryString() {
			texts[position] = fmt.Sprintf("0x%X", value.Bytes())
		}
	}
	return sqlerror.NewError(sqlerror.CodeDuplicateEntry, "Duplicate entry '%s' for key '%s.%s'", strings.Join(texts, "-"), key.Schema.Name, key.Index.Name)
}

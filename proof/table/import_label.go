package table

// importLabel is a field with the column ID 0 and no payload. Replay puts it before the fields of a row that was
// inserted under an ImportGrant, and keeps it in the row's later versions. No transaction can write it.
const importLabel = 0

// IsImportedRow reports whether an encoded row, which may be nil, was inserted without the checks of its table's policy.
func IsImportedRow(row []byte) bool { return len(row) > 0 && row[0] == importLabel }

// AppendImportLabel starts an encoded row for which IsImportedRow is true.
func AppendImportLabel(buffer []byte) []byte { return append(buffer, importLabel) }

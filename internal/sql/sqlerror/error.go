// Package sqlerror defines the errors that SQL clients receive, with their MySQL numbers and SQLSTATEs.
package sqlerror

import (
	"errors"
	"fmt"
)

// Code is a MySQL error number.
type Code uint16

// The error numbers that the server produces itself.
const (
	CodeDatabaseExists             Code = 1007
	CodeDropUnknownDatabase        Code = 1008
	CodeTooManyConnections         Code = 1040
	CodeBadHandshake               Code = 1043
	CodeDatabaseAccessDenied       Code = 1044
	CodeAccessDenied               Code = 1045
	CodeNoDatabaseSelected         Code = 1046
	CodeUnknownCommand             Code = 1047
	CodeNullInNotNullColumn        Code = 1048
	CodeUnknownDatabase            Code = 1049
	CodeTableExists                Code = 1050
	CodeDropUnknownTable           Code = 1051
	CodeAmbiguousColumn            Code = 1052
	CodeUnknownColumn              Code = 1054
	CodeNotInGroupBy               Code = 1055
	CodeWrongGroupKey              Code = 1056
	CodeDuplicateColumn            Code = 1060
	CodeDuplicateIndexName         Code = 1061
	CodeDuplicateEntry             Code = 1062
	CodeSyntax                     Code = 1064
	CodeEmptyQuery                 Code = 1065
	CodeDuplicateAlias             Code = 1066
	CodeInvalidDefault             Code = 1067
	CodeMultiplePrimaryKeys        Code = 1068
	CodeTooManyIndexes             Code = 1069
	CodeKeyTooLong                 Code = 1071
	CodeUnknownKeyColumn           Code = 1072
	CodeWrongAutoIncrementKey      Code = 1075
	CodeDropAllColumns             Code = 1090
	CodeDropUnknownColumnOrKey     Code = 1091
	CodeUnknownConnection          Code = 1094
	CodeKillDenied                 Code = 1095
	CodeNoTablesUsed               Code = 1096
	CodeUnknown                    Code = 1105
	CodeUnknownDeleteTarget        Code = 1109
	CodeColumnSpecifiedTwice       Code = 1110
	CodeInvalidAggregateUse        Code = 1111
	CodeTableFull                  Code = 1114
	CodeTooManyTables              Code = 1116
	CodeTooManyColumns             Code = 1117
	CodeRowTooLarge                Code = 1118
	CodeValueCountMismatch         Code = 1136
	CodeAggregateWithoutGroupBy    Code = 1140
	CodeUnknownGrant               Code = 1141
	CodeTableAccessDenied          Code = 1142
	CodeUnreadableValue            Code = 1143
	CodeUnknownTable               Code = 1146
	CodePacketTooLarge             Code = 1153
	CodeBlobKeyWithoutLength       Code = 1170
	CodeTooManyRows                Code = 1172
	CodeUnknownIndex               Code = 1176
	CodeUnknownOutcome             Code = 1180
	CodeUnknownSystemVariable      Code = 1193
	CodeTransactionTooLarge        Code = 1197
	CodeWrongArguments             Code = 1210
	CodeConflict                   Code = 1213
	CodeSetOperandColumns          Code = 1222
	CodePrivilegeRequired          Code = 1227
	CodeWrongValueForVariable      Code = 1231
	CodeNotSupported               Code = 1235
	CodeReadOnlyVariable           Code = 1238
	CodeOperandColumns             Code = 1241
	CodeSubqueryReturnsManyRows    Code = 1242
	CodeUnknownStatement           Code = 1243
	CodeCollationNotInCharacterSet Code = 1253
	CodeOutOfRange                 Code = 1264
	CodeDataTruncated              Code = 1265
	CodeNotUpdatable               Code = 1288
	CodeWriteRefused               Code = 1290
	CodeTruncatedValue             Code = 1292
	CodeUnknownTimeZone            Code = 1298
	CodeResultTooLarge             Code = 1301
	CodeDoesNotExist               Code = 1305
	CodeInterrupted                Code = 1317
	CodeUndeclaredVariable         Code = 1327
	CodeNoData                     Code = 1329
	CodeWrongObjectType            Code = 1347
	CodeViewUsesSession            Code = 1351
	CodeColumnListMismatch         Code = 1353
	CodeInvalidView                Code = 1356
	CodeNoDefault                  Code = 1364
	CodeDivisionByZero             Code = 1365
	CodeIncorrectValue             Code = 1366
	CodeTooManyPlaceholders        Code = 1390
	CodeAccountOperationFailed     Code = 1396
	CodeDataTooLong                Code = 1406
	CodeWrongValueForFunction      Code = 1411
	CodeIdempotencyKeyReused       Code = 1440
	CodeRowIsReferenced            Code = 1451
	CodeNoReferencedRow            Code = 1452
	CodeTooManyPreparedStatements  Code = 1461
	CodeRecursiveView              Code = 1462
	CodeNestingTooDeep             Code = 1473
	CodeIndexNeededByForeignKey    Code = 1553
	CodeTransactionInProgress      Code = 1568
	CodeWrongArgumentCount         Code = 1582
	CodeOverloaded                 Code = 1637
	CodeStaleRead                  Code = 1642
	CodeVotePending                Code = 1644
	CodeArithmeticOverflow         Code = 1690
	CodeTruncateReferencedTable    Code = 1701
	CodeReadOnlyTransaction        Code = 1792
	CodeInternal                   Code = 1815
	CodeInvalidPassword            Code = 1819
	CodeMissingReferencedIndex     Code = 1822
	CodeDuplicateConstraintName    Code = 1826
	CodeColumnInUse                Code = 1828
	CodeMalformedPacket            Code = 1835
	CodeCascadeTooDeep             Code = 3008
	CodeStatementTimeout           Code = 3024
	CodeAggregateInOrder           Code = 3029
	CodeOrderNotSelected           Code = 3065
	CodeInvalidJSON                Code = 3140
	CodeInvalidJSONArgument        Code = 3141
	CodeTLSRequired                Code = 3159
	CodeQueryMemoryExceeded        Code = 3170
	CodeRoleNotGranted             Code = 3530
	CodeUnknownLockedTable         Code = 3568
	CodeLockNoWait                 Code = 3572
	CodeRecursionWithoutUnion      Code = 3573
	CodeRecursionWithoutAnchor     Code = 3574
	CodeRecursionWithAggregate     Code = 3575
	CodeRecursionInOuterJoin       Code = 3576
	CodeRecursionInSubquery        Code = 3577
	CodeUnknownWindow              Code = 3579
	CodeCircularWindow             Code = 3580
	CodeInheritedWindowPartition   Code = 3581
	CodeInheritedWindowFrame       Code = 3582
	CodeInheritedWindowOrder       Code = 3583
	CodeInvalidFrameOffset         Code = 3586
	CodeRangeFrameOrder            Code = 3587
	CodeRangeFrameTemporal         Code = 3588
	CodeRangeFrameNumeric          Code = 3589
	CodeDuplicateWindow            Code = 3591
	CodeWindowPosition             Code = 3592
	CodeInvalidWindowUse           Code = 3593
	CodeInvalidWindowAliasUse      Code = 3594
	CodeRowsFrameInterval          Code = 3596
	CodeGroupingArgumentNotKey     Code = 3602
	CodeRecursionTooDeep           Code = 3636
	CodeMissingJSONTableValue      Code = 3665
	CodeWrongJSONTableValue        Code = 3666
	CodeIncompatibleForeignKey     Code = 3780
	CodeCheckViolated              Code = 3819
	CodeLocalFileDisabled          Code = 3948
	CodeTooManyWindows             Code = 4082
)

var sqlStates = map[Code]string{
	CodeTooManyConnections:        "08004",
	CodeBadHandshake:              "08S01",
	CodeDatabaseAccessDenied:      "42000",
	CodeAccessDenied:              "28000",
	CodeNoDatabaseSelected:        "3D000",
	CodeUnknownCommand:            "08S01",
	CodeNullInNotNullColumn:       "23000",
	CodeUnknownDatabase:           "42000",
	CodeTableExists:               "42S01",
	CodeDropUnknownTable:          "42S02",
	CodeAmbiguousColumn:           "23000",
	CodeUnknownColumn:             "42S22",
	CodeNotInGroupBy:              "42000",
	CodeDuplicateColumn:           "42S21",
	CodeDuplicateIndexName:        "42000",
	CodeDuplicateEntry:            "23000",
	CodeSyntax:                    "42000",
	CodeEmptyQuery:                "42000",
	CodeDuplicateAlias:            "42000",
	CodeInvalidDefault:            "42000",
	CodeMultiplePrimaryKeys:       "42000",
	CodeTooManyIndexes:            "42000",
	CodeKeyTooLong:                "42000",
	CodeUnknownKeyColumn:          "42000",
	CodeWrongAutoIncrementKey:     "42000",
	CodeDropAllColumns:            "42000",
	CodeDropUnknownColumnOrKey:    "42000",
	CodeUnknownDeleteTarget:       "42S02",
	CodeColumnSpecifiedTwice:      "42000",
	CodeRowTooLarge:               "42000",
	CodeValueCountMismatch:        "21S01",
	CodeUnknownGrant:              "42000",
	CodeTableAccessDenied:         "42000",
	CodeUnreadableValue:           "42000",
	CodeUnknownTable:              "42S02",
	CodePacketTooLarge:            "08S01",
	CodeBlobKeyWithoutLength:      "42000",
	CodeTooManyRows:               "42000",
	CodeUnknownIndex:              "42000",
	CodeUnknownOutcome:            "08007",
	CodeConflict:                  "40001",
	CodePrivilegeRequired:         "42000",
	CodeWrongValueForVariable:     "42000",
	CodeNotSupported:              "42000",
	CodeWrongGroupKey:             "42000",
	CodeAggregateWithoutGroupBy:   "42000",
	CodeSetOperandColumns:         "21000",
	CodeOperandColumns:            "21000",
	CodeMissingJSONTableValue:     "22035",
	CodeWrongJSONTableValue:       "2203F",
	CodeSubqueryReturnsManyRows:   "21000",
	CodeOutOfRange:                "22003",
	CodeDataTruncated:             "01000",
	CodeTruncatedValue:            "22007",
	CodeDoesNotExist:              "42000",
	CodeInterrupted:               "70100",
	CodeDivisionByZero:            "22012",
	CodeIncorrectValue:            "22007",
	CodeDataTooLong:               "22001",
	CodeRowIsReferenced:           "23000",
	CodeNoReferencedRow:           "23000",
	CodeUndeclaredVariable:        "42000",
	CodeWrongArgumentCount:        "42000",
	CodeTooManyPreparedStatements: "42000",
	CodeTransactionInProgress:     "25001",
	CodeStaleRead:                 "01000",
	CodeIdempotencyKeyReused:      "XAE08",
	CodeVotePending:               "45000",
	CodeArithmeticOverflow:        "22003",
	CodeTruncateReferencedTable:   "42000",
	CodeReadOnlyTransaction:       "25006",
	CodeInvalidJSONArgument:       "22032",
	CodeInvalidJSON:               "22032",
	CodeLocalFileDisabled:         "42000",
}

// SQLState returns the five-character SQLSTATE that accompanies the code.
func (code Code) SQLState() string {
	if state, isListed := sqlStates[code]; isListed {
		return state
	}
	return "HY000"
}

// Error is an error that the client receives with its number and SQLSTATE.
type Error struct {
	Code    Code
	Message string
	// HasRolledBack tells the client, for a code that does not imply it, that no transaction is open.
	HasRolledBack bool
}

// SQLState returns the SQLSTATE of the code, or that of the class "transaction rollback".
func (err *Error) SQLState() string {
	if err.HasRolledBack {
		return "40000"
	}
	return err.Code.SQLState()
}

// NewError returns an Error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (err *Error) Error() string { return err.Message }

// HasCode reports whether err is or wraps an Error with the code.
func HasCode(err error, code Code) bool {
	clientError, isClientError := errors.AsType[*Error](err)
	return isClientError && clientError.Code == code
}

// NewNotSupportedError returns the error that refuses a feature by name.
func NewNotSupportedError(format string, arguments ...any) *Error {
	return NewError(CodeNotSupported, "VinterDB does not support "+format, arguments...)
}

package wire

import (
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// unsafeCharacterSets maps collation IDs to the character sets in which a backslash can be the second byte
// of a character. A client leaves that byte unescaped, and the parser, which reads UTF-8, would take it for an escape.
var unsafeCharacterSets = map[uint16]string{
	1: "big5", 84: "big5", 13: "sjis", 88: "sjis", 95: "cp932", 96: "cp932", 28: "gbk", 87: "gbk", 248: "gb18030", 249: "gb18030", 250: "gb18030",
}

// noPadOffset is how far MariaDB numbers a NO PAD collation above its PAD SPACE form.
const noPadOffset = 1024

func checkClientCollation(id uint16) error {
	if name, isUnsafe := unsafeCharacterSets[id&^noPadOffset]; isUnsafe {
		return sqlerror.NewNotSupportedError("the client character set '%s'; connect with utf8mb4", name)
	}
	return nil
}

// needsConversion reports whether a collation belongs to a character set other than utf8mb4, utf8mb3, ascii and binary.
// ID 0 selects the server's default, and all of MySQL's IDs from 255 on are of utf8mb4.
func needsConversion(collationID uint16) bool {
	switch id := collationID &^ noPadOffset; id {
	case 0, 11, 33, 45, 46, CollationBinary, 65, 76, 83:
		return false
	default:
		return id < 192 || id > 247 && id < 255
	}
}

// resetCharacterSets applies the character set of the handshake.
func (conn *Conn) resetCharacterSets(login *Login) {
	conn.RequiresASCIIInput = needsConversion(login.CollationID)
	conn.RequiresASCIIResults = conn.RequiresASCIIInput
}

// checkASCII refuses text with other characters if isRequired is set.
func checkASCII[T string | []byte](text T, isRequired bool) error {
	for index := 0; isRequired && index < len(text); index++ {
		if text[index] >= utf8.RuneSelf {
			return sqlerror.NewNotSupportedError("non-ASCII text in this connection's character set; " +
				"run SET NAMES utf8mb4, or connect with --default-character-set=utf8mb4 or the driver's charset option")
		}
	}
	return nil
}

// checkResultText fails the current row if the client would decode a value of column wrongly.
func checkResultText[T string | []byte](conn *Conn, column *Column, text T) {
	if err := checkASCII(text, conn.RequiresASCIIResults && (column.CollationID != CollationBinary || column.Type == TypeJSON)); err != nil {
		conn.result.valueErr = err
	}
}

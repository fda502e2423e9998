package wire

import (
	"slices"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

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

// needsConversion reports whether a collation belongs to a character set other than utf8mb4, utf8mb3 and binary.
// ID 0 selects the server's default, and all of MySQL's IDs from 255 on are of utf8mb4.
func needsConversion(collationID uint16) bool {
	switch id := collationID &^ noPadOffset; id {
	case 0, 33, 45, 46, CollationBinary, 76, 83:
		return false
	default:
		return id < 192 || id > 247 && id < 255
	}
}

// Encoding says how a connection carries text.
type Encoding uint8

// The encodings.
const (
	EncodingUTF8 Encoding = iota
	EncodingLatin1
	EncodingASCII
	// EncodingOther is a character set that the server does not convert.
	EncodingOther
)

// requiresASCIIInput reports whether other bytes can be text that needs a conversion. A quoted literal can also hold
// the bytes of a BLOB, which a conversion would corrupt.
func (encoding Encoding) requiresASCIIInput() bool {
	return encoding == EncodingLatin1 || encoding == EncodingOther
}

// collationLatin1 is the ID of latin1_swedish_ci.
const collationLatin1 = 8

// GetEncoding returns the encoding of the handshake's character set.
func (login *Login) GetEncoding() Encoding {
	switch {
	case slices.Contains([]uint16{5, collationLatin1, 15, 31, 47, 48, 49, 94}, login.CollationID&^noPadOffset):
		return EncodingLatin1
	case slices.Contains([]uint16{11, 65}, login.CollationID&^noPadOffset):
		return EncodingASCII
	case needsConversion(login.CollationID):
		return EncodingOther
	}
	return EncodingUTF8
}

// encodeText converts UTF-8 text. Each character that the encoding lacks becomes '?' and makes isExact false.
func (encoding Encoding) encodeText(text string) (_ string, isExact bool) {
	if encoding == EncodingUTF8 {
		return text, true
	}
	encoded, isExact := make([]byte, 0, len(text)), true
	for _, character := range text {
		code, exists := byte(character), character < utf8.RuneSelf
		if !exists && encoding == EncodingLatin1 {
			code, exists = encodeLatin1(character)
		}
		if !exists {
			code, isExact = '?', false
		}
		encoded = append(encoded, code)
	}
	return string(encoded), isExact
}

// encodeLatin1 implements MySQL's latin1, which is Windows-1252 with control characters for its five unassigned codes.
func encodeLatin1(character rune) (code byte, exists bool) {
	if character <= 0xff && charmap.Windows1252.DecodeByte(byte(character)) == utf8.RuneError {
		return byte(character), true
	}
	return charmap.Windows1252.EncodeRune(character)
}

const characterSetRemedy = "run SET NAMES utf8mb4, or connect with --default-character-set=utf8mb4 or the driver's charset option"

// checkASCII refuses text with other characters if isRequired is set.
func checkASCII[T string | []byte](text T, isRequired bool) error {
	for index := 0; isRequired && index < len(text); index++ {
		if text[index] >= utf8.RuneSelf {
			return sqlerror.NewNotSupportedError("non-ASCII input in this connection's character set; " + characterSetRemedy)
		}
	}
	return nil
}

func (conn *Conn) needsResultConversion(column *Column) bool {
	return conn.ResultEncoding != EncodingUTF8 && (column.CollationID != CollationBinary || column.Type == TypeJSON)
}

// appendConvertedText fails the current row if ResultEncoding lacks a character of text.
func (conn *Conn) appendConvertedText(text string) {
	encoded, isExact := conn.ResultEncoding.encodeText(text)
	if !isExact {
		conn.result.valueErr = sqlerror.NewNotSupportedError("a character of this result in the connection's character set; " + characterSetRemedy)
	}
	conn.output = appendLengthPrefixed(conn.output, encoded)
}

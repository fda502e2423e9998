package offline

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"unicode/utf16"
)

const utf8ByteOrderMark = "\ufeff"

// errUnsupportedEncoding is no verification failure: the file may be genuine.
var errUnsupportedEncoding = errors.New("the file seems to be in UTF-16 or UTF-32; save it as UTF-8")

// convertToUTF8 undoes what editors and shells do when they save a document. It refuses UTF-16 without a byte
// order mark, because a browser would show other text than was verified.
func convertToUTF8(content []byte) ([]byte, error) {
	switch {
	case bytes.HasPrefix(content, []byte("\xff\xfe")) && !bytes.HasPrefix(content, []byte("\xff\xfe\x00\x00")):
		return decodeUTF16(content[2:], binary.LittleEndian)
	case bytes.HasPrefix(content, []byte("\xfe\xff")):
		return decodeUTF16(content[2:], binary.BigEndian)
	case hasWideEncoding(content):
		return nil, errUnsupportedEncoding
	}
	return bytes.TrimPrefix(content, []byte(utf8ByteOrderMark)), nil
}

// hasWideEncoding reports whether a text that starts with an ASCII character or a byte order mark is in UTF-16 or UTF-32.
func hasWideEncoding(content []byte) bool {
	return len(content) >= 2 && (content[0] == 0 || content[1] == 0 || min(content[0], content[1]) >= 0xfe)
}

func decodeUTF16(content []byte, order binary.ByteOrder) ([]byte, error) {
	if len(content)%2 != 0 {
		return nil, errors.New("the file is in UTF-16, but has an odd number of bytes; save it as UTF-8")
	}
	units := make([]uint16, len(content)/2)
	for index := range units {
		units[index] = order.Uint16(content[2*index:])
	}
	return []byte(string(utf16.Decode(units))), nil
}

// skipByteOrderMark is convertToUTF8 for a stream, and refuses all of UTF-16.
func skipByteOrderMark(input *bufio.Reader) (err error) {
	start, _ := input.Peek(len(utf8ByteOrderMark)) // The next read repeats an error.
	if hasWideEncoding(start) {
		return errUnsupportedEncoding
	}
	if string(start) == utf8ByteOrderMark {
		_, err = input.Discard(len(start))
	}
	return err
}

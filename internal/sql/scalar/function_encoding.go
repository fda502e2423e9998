package scalar

import (
	"bytes"
	"compress/zlib"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

var encodingFunctions = map[string]*function{
	"hex":                 {signature: "any", deriveType: returnsEncoded, compute: computeHex},
	"to_base64":           newRecoding(returnsEncoded, encodeBase64),
	"unhex":               newRecoding(returnsDecoded, decodeHex),
	"from_base64":         newRecoding(returnsDecoded, decodeBase64),
	"compress":            newRecoding(returnsBinary(table.LongBlobLength), compressString),
	"uncompress":          newRecoding(returnsBinary(MaxResultSize), uncompressString),
	"uncompressed_length": newStringMeasure(func(text string, _ bool) int64 { return getUncompressedSize([]byte(text)) }),

	"md5": newDigest(md5.New), "sha sha1": newDigest(sha1.New),
	"sha2": {signature: "text integer", deriveType: returnsString(2 * sha512.Size), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		newHash, isKnown := sha2Variants[args[1].Int()]
		if !isKnown {
			return ctx.warnInvalidArgument(node, args[1])
		}
		return computeDigest(newHash(), args[0])
	}},
	"crc32": {signature: "text", isTotal: true, deriveType: returns(newIntegerType(10, true)), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewUint(uint64(crc32.ChecksumIEEE(args[0].Bytes())))
	}},
	"char": {signature: "integer...", acceptsNull: true, compute: computeChar, deriveType: func(call *boundCall) Type {
		return returnsBinary(4 * len(call.args))(call)
	}},
}

var sha2Variants = map[int64]func() hash.Hash{0: sha256.New, 224: sha256.New224, 256: sha256.New, 384: sha512.New384, 512: sha512.New}

func returnsBinary(length int) func(*boundCall) Type {
	return returns(derivedCollation{table.CollationBinary, CoercibilityLiteral}.newStringType(length))
}

func returnsEncoded(call *boundCall) Type {
	return call.collation.newStringType(2 * max(countBytes(call.args[0]), 8))
}

func returnsDecoded(call *boundCall) Type {
	return returnsBinary(call.args[0].Type.CountCharacters())(call)
}

const invalidArgumentFormat = "Incorrect value %v for function %s"

func (ctx *Context) warnInvalidArgument(node *Expr, argument table.Value) table.Value {
	return ctx.Warn(sqlerror.CodeWrongValueForFunction, invalidArgumentFormat, argument, node.Name)
}

func (ctx *Context) failInvalidArgument(node *Expr, argument table.Value) table.Value {
	return ctx.Fail(sqlerror.NewError(sqlerror.CodeWrongValueForFunction, invalidArgumentFormat, argument, node.Name))
}

// newRecoding defines a function that is NULL, with a warning, if recode fails.
func newRecoding(deriveType func(*boundCall) Type, recode func([]byte) ([]byte, error)) *function {
	return &function{signature: "text", deriveType: deriveType, compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		recoded, err := recode(args[0].Bytes())
		if err != nil {
			return ctx.warnInvalidArgument(node, args[0])
		}
		return table.NewBytes(recoded)
	}}
}

func computeHex(ctx *Context, node *Expr, args []table.Value) table.Value {
	source := &node.Args[0].Type
	if source.isIn(familyNumber) {
		return table.NewString(fmt.Sprintf("%X", ctx.convertToInteger(args[0], source).Uint()))
	}
	return table.NewString(fmt.Sprintf("%X", source.FormatText(ctx, args[0])))
}

func decodeHex(digits []byte) ([]byte, error) {
	return hex.DecodeString("0"[:len(digits)%2] + string(digits))
}

func encodeBase64(content []byte) ([]byte, error) {
	const lineLength = 76
	return bytes.Join(slices.Collect(slices.Chunk(base64.StdEncoding.AppendEncode(nil, content), lineLength)), []byte("\n")), nil
}

func decodeBase64(encoded []byte) ([]byte, error) {
	isSpace := func(character byte) bool { return strings.IndexByte(whitespace, character) >= 0 }
	return base64.StdEncoding.AppendDecode(nil, slices.DeleteFunc(slices.Clone(encoded), isSpace))
}

// compressedHeaderSize is the size of the little-endian length that precedes the zlib stream.
const compressedHeaderSize = 4

func compressString(content []byte) ([]byte, error) {
	if len(content) == 0 {
		return nil, nil
	}
	compressed := bytes.NewBuffer(binary.LittleEndian.AppendUint32(nil, uint32(len(content))))
	writer := zlib.NewWriter(compressed)
	if _, err := writer.Write(content); err != nil {
		return nil, err
	}
	err := writer.Close()
	return compressed.Bytes(), err
}

func getUncompressedSize(compressed []byte) int64 {
	if len(compressed) <= compressedHeaderSize {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(compressed) & (1<<30 - 1))
}

func uncompressString(compressed []byte) ([]byte, error) {
	if len(compressed) == 0 {
		return nil, nil
	}
	reader, err := zlib.NewReader(bytes.NewReader(compressed[min(len(compressed), compressedHeaderSize):]))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, MaxResultSize+1))
}

func newDigest(newHash func() hash.Hash) *function {
	return &function{signature: "text", deriveType: returnsString(2 * newHash().Size()), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return computeDigest(newHash(), args[0])
	}}
}

func computeDigest(digest hash.Hash, content table.Value) table.Value {
	digest.Write(content.Bytes())
	return table.NewString(hex.EncodeToString(digest.Sum(nil)))
}

func computeChar(_ *Context, _ *Expr, args []table.Value) table.Value {
	var result []byte
	for _, code := range args {
		if !code.IsNull() {
			encoded := binary.BigEndian.AppendUint32(nil, uint32(code.Uint()))
			result = append(append(result, bytes.TrimLeft(encoded[:3], "\x00")...), encoded[3])
		}
	}
	return table.NewBytes(result)
}

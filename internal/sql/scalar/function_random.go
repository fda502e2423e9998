package scalar

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	uuidSize       = 16
	uuidTextLength = 36
)

var randomFunctions = map[string]*function{
	"rand": {signature: "[integer]", stability: Volatile, acceptsNull: true, isNeverNull: true, deriveType: returns(DoubleType), compute: computeRandom},
	"random_bytes": {signature: "integer", stability: Volatile, deriveType: returnsBinary(maxRandomSize), compute: func(ctx *Context, _ *Expr, args []table.Value) table.Value {
		if size := args[0].Int(); size < 1 || size > maxRandomSize {
			return ctx.Fail(sqlerror.NewError(sqlerror.CodeArithmeticOverflow, "The length of RANDOM_BYTES is %v, expected 1 to %d", args[0], maxRandomSize))
		}
		return table.NewBytes(ctx.readRandom(int(args[0].Int())))
	}},
	"uuid": {stability: Volatile, deriveType: returnsText(uuidTextLength), compute: func(ctx *Context, _ *Expr, _ []table.Value) table.Value {
		uuid := ctx.readRandom(uuidSize)
		uuid[6], uuid[8] = uuid[6]&0x0f|0x40, uuid[8]&0x3f|0x80 // version 4 of RFC 9562
		return formatUUID(uuid)
	}},
	"is_uuid": newTextPredicate(func(text table.Value) bool { return parseUUID(text.Text()) != nil }),
	"uuid_to_bin": {signature: "text [integer]", deriveType: returnsBinary(uuidSize), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		uuid := parseUUID(args[0].Text())
		if uuid == nil {
			return ctx.failInvalidArgument(node, args[0])
		} else if getOptionalInt(args, 1, 0) != 0 {
			uuid = slices.Concat(uuid[6:8], uuid[4:6], uuid[:4], uuid[8:])
		}
		return table.NewBytes(uuid)
	}},
	"bin_to_uuid": {signature: "text [integer]", deriveType: returnsString(uuidTextLength), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		uuid := args[0].Bytes()
		if len(uuid) != uuidSize {
			return ctx.failInvalidArgument(node, args[0])
		} else if getOptionalInt(args, 1, 0) != 0 {
			uuid = slices.Concat(uuid[4:8], uuid[2:4], uuid[:2], uuid[8:])
		}
		return formatUUID(uuid)
	}},
}

const maxRandomSize = 1024

// RandSize is the number of bytes that each call of RAND() reads from Statement.Random.
const RandSize = 8

func (ctx *Context) readRandom(size int) []byte {
	content := make([]byte, size)
	_, err := io.ReadFull(cmp.Or(ctx.Random, rand.Reader), content)
	ctx.Fail(err)
	return content
}

// seededRandom is the state of the generator of MySQL's RAND(seed).
type seededRandom struct{ first, second uint64 }

// computeRandom continues the sequence of a constant seed, and starts a new one for any other seed.
func computeRandom(ctx *Context, node *Expr, args []table.Value) table.Value {
	if len(args) == 0 {
		return table.NewFloat64(float64(binary.BigEndian.Uint64(ctx.readRandom(RandSize))>>11) / (1 << 53))
	}
	const modulus = 1<<30 - 1
	entry, seed := ctx.cache.getEntry(node), uint32(args[0].Uint())
	if entry.compiled == nil || !node.Args[0].IsRowIndependent() {
		entry.compiled = &seededRandom{uint64(seed*0x10001+55555555) % modulus, uint64(seed*0x10000001) % modulus}
	}
	state := entry.compiled.(*seededRandom)
	state.first = (3*state.first + state.second) % modulus
	state.second = (state.first + state.second + 33) % modulus
	return table.NewFloat64(float64(state.first) / modulus)
}

func formatUUID(uuid []byte) table.Value {
	return table.NewString(fmt.Sprintf("%x-%x-%x-%x-%x", uuid[:4], uuid[4:6], uuid[6:8], uuid[8:10], uuid[10:]))
}

// parseUUID accepts 32 digits, optionally with dashes, and with those optionally in braces. It returns nil otherwise.
func parseUUID(text string) []byte {
	if len(text) == uuidTextLength+2 && text[0] == '{' && text[len(text)-1] == '}' {
		text = text[1 : len(text)-1]
	}
	if len(text) == uuidTextLength && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-' {
		text = strings.ReplaceAll(text, "-", "")
	}
	if uuid, err := hex.DecodeString(text); err == nil && len(uuid) == uuidSize {
		return uuid
	}
	return nil
}

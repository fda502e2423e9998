package scalar

import (
	"encoding/binary"
	"math"
	"net/netip"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/proof/table"
)

var addressFunctions = map[string]*function{
	"inet_aton": {signature: "text", deriveType: returns(UnsignedType), compute: computeAddressNumber},
	"inet_ntoa": {signature: "integer", deriveType: returnsString(len("255.255.255.255")), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		if args[0].Uint() > math.MaxUint32 {
			return ctx.warnInvalidArgument(node, args[0])
		}
		return table.NewString(netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(args[0].Uint())))).String())
	}},
	"inet6_aton": {signature: "text", deriveType: returnsBinary(16), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		if address := parseAddress(args[0]); address.IsValid() {
			return table.NewBytes(address.AsSlice())
		}
		return ctx.warnInvalidArgument(node, args[0])
	}},
	"inet6_ntoa": {signature: "text", deriveType: returnsString(39), compute: computeAddressText},

	"is_ipv4":        newTextPredicate(func(text table.Value) bool { return parseAddress(text).Is4() }),
	"is_ipv6":        newTextPredicate(func(text table.Value) bool { return parseAddress(text).Is6() }),
	"is_ipv4_compat": newTextPredicate(isCompatibleAddress),
	"is_ipv4_mapped": newTextPredicate(func(encoded table.Value) bool {
		address, _ := netip.AddrFromSlice(encoded.Bytes())
		return address.Is4In6()
	}),
}

func newTextPredicate(test func(table.Value) bool) *function {
	return &function{signature: "text", isTotal: true, deriveType: returns(BooleanType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewBool(test(args[0]))
	}}
}

// parseAddress returns the zero Addr for invalid text.
func parseAddress(text table.Value) netip.Addr {
	if address, err := netip.ParseAddr(text.Text()); err == nil && address.Zone() == "" {
		return address
	}
	return netip.Addr{}
}

// isCompatibleAddress reports whether an IPv6 address is an IPv4 address after 96 zero bits.
func isCompatibleAddress(encoded table.Value) bool {
	significant := strings.TrimLeft(encoded.Text(), "\x00")
	return len(encoded.Text()) == 16 && len(significant) <= 4 && significant != "" && significant != "\x01"
}

func computeAddressText(ctx *Context, node *Expr, args []table.Value) table.Value {
	encoded := args[0].Bytes()
	address, isValid := netip.AddrFromSlice(encoded)
	if !isValid || !node.Args[0].Type.IsBinaryString() {
		return ctx.warnInvalidArgument(node, args[0])
	} else if isCompatibleAddress(args[0]) && encoded[12]|encoded[13] != 0 {
		return table.NewString("::" + netip.AddrFrom4([4]byte(encoded[12:])).String())
	}
	return table.NewString(address.String())
}

// computeAddressNumber also accepts short forms such as 10.1, whose last number is the last byte.
func computeAddressNumber(ctx *Context, node *Expr, args []table.Value) table.Value {
	var address uint64
	parts := strings.SplitN(args[0].Text(), ".", 4)
	for index, part := range parts {
		number, err := strconv.ParseUint(part, 10, 8)
		if err != nil {
			return ctx.warnInvalidArgument(node, args[0])
		} else if index < len(parts)-1 {
			number <<= 24 - 8*index
		}
		address |= number
	}
	return table.NewUint(address)
}

package jsondoc

import (
	"bytes"
	"encoding/binary"
	"maps"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/proof/table"
)

// Compare orders two documents by kind, and then by value. Numbers compare exactly, strings by their bytes.
func Compare(left, right Document) int {
	var leftBuffer, rightBuffer [64]byte
	return bytes.Compare(left.AppendKey(leftBuffer[:0]), right.AppendKey(rightBuffer[:0]))
}

// AppendKey appends bytes that order as Compare does. No key is a prefix of another.
func (document Document) AppendKey(buffer []byte) []byte {
	const endTag = 0
	for text := string(document); text != ""; text = strings.TrimLeft(text, separators) {
		if text[0] == ']' || text[0] == '}' {
			buffer, text = append(buffer, endTag), text[1:]
			continue
		}
		kind := Document(text).Kind()
		buffer = append(buffer, endTag+1+byte(kind))
		if kind == KindArray || kind == KindObject {
			text = text[1:]
			continue
		}
		var scalar Document
		scalar, text = cutValue(text)
		if kind == KindNumber {
			buffer = appendNumberKey(buffer, string(scalar))
		} else {
			buffer = (&table.Type{Kind: table.TypeBlob}).AppendKeyValue(buffer, table.NewString(scalar.Unquote()))
		}
	}
	return buffer
}

// appendNumberKey appends the sign, the exponent and the significant digits of a number.
func appendNumberKey(buffer []byte, number string) []byte {
	const negativeTag, zeroTag, positiveTag = 0, 1, 2
	number, isNegative := strings.CutPrefix(number, "-")
	mantissa, exponentText, hasExponent := strings.Cut(strings.ToLower(number), "e")
	integer, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(integer+fraction, "0")
	if digits == "" {
		return append(buffer, zeroTag)
	}
	var exponent int64
	if hasExponent {
		exponent, _ = strconv.ParseInt(exponentText, 10, 30) // It saturates.
	}
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(append(buffer, positiveTag), uint32(exponent+int64(len(digits)-len(fraction))+1<<31))
	buffer = append(append(buffer, strings.TrimRight(digits, "0")...), 0)
	if isNegative {
		for index := start; index < len(buffer); index++ {
			buffer[index] = ^buffer[index]
		}
		buffer[start] = negativeTag
	}
	return buffer
}

// Contains implements JSON_CONTAINS. That takes quadratic time, so it returns false once isCanceled returns true.
func (document Document) Contains(candidate Document, isCanceled func() bool) bool {
	switch document.Kind() {
	case KindArray:
		for _, required := range candidate.Elements() {
			if !document.hasElementContaining(required, isCanceled) {
				return false
			}
		}
		return true
	case KindObject:
		members := maps.Collect(document.Members())
		for name, required := range candidate.Members() {
			if value, exists := members[name]; !exists || !value.Contains(required, isCanceled) {
				return false
			}
		}
		return candidate.Kind() == KindObject
	}
	return document.Kind() == candidate.Kind() && Compare(document, candidate) == 0
}

func (document Document) hasElementContaining(candidate Document, isCanceled func() bool) bool {
	for _, element := range document.Elements() {
		if isCanceled() {
			return false
		} else if element.Contains(candidate, isCanceled) {
			return true
		}
	}
	return false
}

// Overlaps reports whether two objects have a member in common, or two other values an element.
func Overlaps(left, right Document) bool {
	if left.Kind() == KindObject && right.Kind() == KindObject {
		members := maps.Collect(left.Members())
		for name, value := range right.Members() {
			if other, exists := members[name]; exists && Compare(value, other) == 0 {
				return true
			}
		}
		return false
	}
	isInLeft := map[string]bool{}
	for _, element := range left.Elements() {
		isInLeft[string(element.AppendKey(nil))] = true
	}
	for _, element := range right.Elements() {
		if isInLeft[string(element.AppendKey(nil))] {
			return true
		}
	}
	return false
}

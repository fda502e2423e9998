// Package display shows text that another party wrote, so that it can neither control a terminal nor
// imitate the text around it. It uses fixed ranges of characters instead of the toolchain's Unicode tables,
// because dispute bundles are compared byte for byte.
package display

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/table"
)

type runeRanges [][2]rune

func (ranges runeRanges) containsRune(character rune) bool {
	return slices.ContainsFunc(ranges, func(bounds [2]rune) bool { return bounds[0] <= character && character <= bounds[1] })
}

var (
	// controlRanges holds the C0 and C1 controls, and the bidirectional formatting characters.
	controlRanges = runeRanges{{0, 0x1f}, {0x7f, 0x9f}, {0x61c, 0x61c}, {0x200e, 0x200f}, {0x202a, 0x202e}, {0x2066, 0x2069}}
	// invisibleRanges holds the other characters without a glyph, and the spaces other than U+0020.
	invisibleRanges = runeRanges{
		{0xa0, 0xa0}, {0xad, 0xad}, {0x34f, 0x34f}, {0x115f, 0x1160}, {0x1680, 0x1680}, {0x17b4, 0x17b5}, {0x180b, 0x180f},
		{0x2000, 0x200d}, {0x2028, 0x202f}, {0x205f, 0x206f}, {0x3000, 0x3000}, {0x3164, 0x3164}, {0xfe00, 0xfe0f}, {0xfeff, 0xfeff},
		{0xffa0, 0xffa0}, {0xfff0, 0xfffb}, {0x1bca0, 0x1bca3}, {0x1d173, 0x1d17a}, {0xe0000, 0xe0fff},
	}
)

// IsInvisible reports whether a reader could miss character, or take it for a space.
func IsInvisible(character rune) bool {
	return controlRanges.containsRune(character) || character >= utf8.RuneSelf && invisibleRanges.containsRune(character)
}

// EscapeText replaces control characters, bidirectional overrides and invalid UTF-8 with Go escape sequences.
func EscapeText(text string) string { return escapeRunes(text, controlRanges.containsRune) }

// Quote returns text as a Go string literal in which every invisible character is escaped.
func Quote(text string) string { return QuoteFunc(text, IsInvisible) }

// QuoteFunc is Quote for the characters that needsEscape selects. It always escapes control characters.
func QuoteFunc(text string, needsEscape func(rune) bool) string {
	return `"` + escapeRunes(text, func(character rune) bool {
		return character == '"' || character == '\\' || controlRanges.containsRune(character) || needsEscape(character)
	}) + `"`
}

func escapeRunes(text string, needsEscape func(rune) bool) string {
	const shortForms, shortFormLetters = "\a\b\f\n\r\t\v\"\\", `abfnrtv"\`
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		isInvalid := character == utf8.RuneError && size == 1
		switch {
		case !isInvalid && !needsEscape(character):
			escaped.WriteString(text[:size])
		case strings.ContainsRune(shortForms, character):
			fmt.Fprintf(&escaped, `\%c`, shortFormLetters[strings.IndexRune(shortForms, character)])
		case size == 1:
			fmt.Fprintf(&escaped, `\x%02x`, text[0])
		case character <= 0xffff:
			fmt.Fprintf(&escaped, `\u%04x`, character)
		default:
			fmt.Fprintf(&escaped, `\U%08x`, character)
		}
		text = text[size:]
	}
	return escaped.String()
}

// IsPlainName reports whether name consists of ASCII letters, digits and underscores.
func IsPlainName(name string) bool {
	return strings.Trim(name, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_") == ""
}

// QuoteName quotes an identifier unless IsPlainName.
func QuoteName(name string) string {
	if IsPlainName(name) {
		return name
	}
	return Quote(name)
}

// QuoteUnlessNumber quotes text unless it has only the characters of a decimal number.
func QuoteUnlessNumber(text string) string {
	if text != "" && strings.Trim(text, "0123456789.-") == "" {
		return text
	}
	return Quote(text)
}

// QuoteValue returns the printable text of value, in quotes if its type holds text.
func QuoteValue(columnType *table.Type, value table.Value) string {
	text := string(columnType.AppendPrintableText(nil, value))
	if value.IsNull() || !columnType.HoldsText() {
		return text
	}
	return Quote(text)
}

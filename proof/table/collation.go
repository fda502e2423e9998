package table

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
)

// Collation is a character set with an order. Character data is always stored as UTF-8; the character set
// only limits which code points are allowed. No collation pads with spaces.
type Collation uint8

// The numbers are part of the schema encoding. A collation that ends in V1 gives each character one weight, so
// that ß differs from ss. Format version 2 adds a successor of the same MySQL name, which compares as MySQL does.
const (
	CollationBinary             Collation = iota // binary: any bytes, in byte order
	Collation0900Bin                             // utf8mb4_0900_bin
	CollationBin                                 // utf8mb4_bin
	Collation0900AICIV1                          // utf8mb4_0900_ai_ci
	CollationGeneralCI                           // utf8mb4_general_ci
	CollationUnicodeCIV1                         // utf8mb4_unicode_ci
	CollationUTF8MB3Bin                          // utf8mb3_bin
	CollationUTF8MB3GeneralCI                    // utf8mb3_general_ci
	CollationUTF8MB3UnicodeCIV1                  // utf8mb3_unicode_ci
	CollationASCIIBin                            // ascii_bin
	CollationASCIIGeneralCI                      // ascii_general_ci
	Collation0900AICI                            // utf8mb4_0900_ai_ci
	CollationUnicodeCI                           // utf8mb4_unicode_ci
	CollationUTF8MB3UnicodeCI                    // utf8mb3_unicode_ci
)

const (
	lastVersion1Collation = CollationASCIIGeneralCI
	maxThreeByteRune      = 0xffff
)

var collations = [...]struct {
	name        string
	maxRune     rune
	loadWeights func() *weightTable // nil for byte order
}{
	CollationBinary:             {"binary", 0, nil},
	Collation0900Bin:            {"utf8mb4_0900_bin", utf8.MaxRune, nil},
	CollationBin:                {"utf8mb4_bin", utf8.MaxRune, nil},
	Collation0900AICIV1:         {"utf8mb4_0900_ai_ci", utf8.MaxRune, load0900Weights},
	CollationGeneralCI:          {"utf8mb4_general_ci", utf8.MaxRune, loadGeneralWeights},
	CollationUnicodeCIV1:        {"utf8mb4_unicode_ci", utf8.MaxRune, loadUnicodeWeights},
	CollationUTF8MB3Bin:         {"utf8mb3_bin", maxThreeByteRune, nil},
	CollationUTF8MB3GeneralCI:   {"utf8mb3_general_ci", maxThreeByteRune, loadGeneralWeights},
	CollationUTF8MB3UnicodeCIV1: {"utf8mb3_unicode_ci", maxThreeByteRune, loadUnicodeWeights},
	CollationASCIIBin:           {"ascii_bin", utf8.RuneSelf - 1, nil},
	CollationASCIIGeneralCI:     {"ascii_general_ci", utf8.RuneSelf - 1, loadGeneralWeights},
	Collation0900AICI:           {"utf8mb4_0900_ai_ci", utf8.MaxRune, load0900V2Weights},
	CollationUnicodeCI:          {"utf8mb4_unicode_ci", utf8.MaxRune, loadUnicodeV2Weights},
	CollationUTF8MB3UnicodeCI:   {"utf8mb3_unicode_ci", maxThreeByteRune, loadUnicodeV2Weights},
}

// ListCollations returns the newest collation of each supported name.
func ListCollations() []Collation {
	list := make([]Collation, lastVersion1Collation+1)
	for index := range list {
		list[index] = Collation(index).ConvertToVersion(format.LatestVersion)
	}
	return list
}

// LookUpCollation finds the newest collation with a MySQL name.
func LookUpCollation(name string) (collation Collation, isSupported bool) {
	for index := range slices.Backward(collations[:]) {
		if strings.EqualFold(collations[index].name, name) {
			return Collation(index), true
		}
	}
	return 0, false
}

// String returns the MySQL name.
func (collation Collation) String() string {
	if !collation.isKnown() {
		return fmt.Sprintf("collation(%d)", uint8(collation))
	}
	return collations[collation].name
}

// GetFormatVersion returns the format version that introduced the collation.
func (collation Collation) GetFormatVersion() uint32 {
	if collation > lastVersion1Collation {
		return 2
	}
	return 1
}

// ConvertToVersion returns the newest collation of the same name that a format version has.
func (collation Collation) ConvertToVersion(version uint32) Collation {
	for index := range slices.Backward(collations[:]) {
		if candidate := Collation(index); candidate.String() == collation.String() && candidate.GetFormatVersion() <= version {
			return candidate
		}
	}
	return collation
}

// HasExpansions reports whether a character can equal several characters or none, so that strings of
// different lengths can be equal.
func (collation Collation) HasExpansions() bool { return collation > lastVersion1Collation }

func (collation Collation) isKnown() bool { return int(collation) < len(collations) }

// ReadCollation reads a collation's number and fails reader if it is unknown.
func ReadCollation(reader *canon.Reader) Collation {
	collation := Collation(reader.ReadUint8())
	if !collation.isKnown() {
		reader.Failf("unknown collation %d", uint8(collation))
		return CollationBinary
	}
	return collation
}

// IsByteOrder reports whether strings compare as their bytes, so that only identical strings are equal.
func (collation Collation) IsByteOrder() bool { return collations[collation].loadWeights == nil }

func (collation Collation) canStore(text string) bool {
	if collation == CollationBinary {
		return true
	}
	maxRune := collations[collation].maxRune
	return utf8.ValidString(text) &&
		(maxRune == utf8.MaxRune || !strings.ContainsFunc(text, func(character rune) bool { return character > maxRune }))
}

// Compare orders two strings by the weights of their characters. A proper prefix sorts first.
func (collation Collation) Compare(left, right string) int {
	if collation.IsByteOrder() || left == right {
		return strings.Compare(left, right)
	}
	weights := collations[collation].loadWeights()
	if collation.HasExpansions() {
		return weights.compareExpanded(left, right)
	}
	for left != "" && right != "" {
		leftRune, leftLength := utf8.DecodeRuneInString(left)
		rightRune, rightLength := utf8.DecodeRuneInString(right)
		if leftRune != rightRune {
			if order := cmp.Compare(weights.getWeight(leftRune), weights.getWeight(rightRune)); order != 0 {
				return order
			}
		}
		left, right = left[leftLength:], right[rightLength:]
	}
	return cmp.Compare(len(left), len(right))
}

const (
	stringTerminator = 0x00
	stringEscape     = 0x01
)

// appendKey appends an order-preserving encoding of text whose only zero byte is its last.
func (collation Collation) appendKey(buffer []byte, text string) []byte {
	if collation.IsByteOrder() {
		start := 0
		for index := range len(text) {
			if text[index] <= stringEscape {
				buffer = append(append(buffer, text[start:index]...), stringEscape, text[index]+1)
				start = index + 1
			}
		}
		return append(append(buffer, text[start:]...), stringTerminator)
	}
	weights := collations[collation].loadWeights()
	// The leading ASCII characters, which are usually all, are translated in place.
	start := len(buffer)
	buffer = append(buffer, text...)
	codes, asciiCount := buffer[start:], 0
	for ; asciiCount < len(codes) && codes[asciiCount] < utf8.RuneSelf && weights.asciiCodes[codes[asciiCount]] != 0; asciiCount++ {
		codes[asciiCount] = weights.asciiCodes[codes[asciiCount]]
	}
	buffer = buffer[:start+asciiCount]
	for cursor := (weightCursor{weights: weights, text: text[asciiCount:]}); cursor.advance(); {
		if cursor.character < utf8.RuneSelf {
			buffer = append(buffer, weights.asciiCodes[cursor.character])
		} else {
			buffer = weights.appendCode(buffer, cursor.weight)
		}
	}
	return append(buffer, stringTerminator)
}

// decodeKey returns a string that equals the encoded one under the collation. encoded excludes the terminator.
func (collation Collation) decodeKey(encoded []byte) (text []byte, isValid bool) {
	if !collation.IsByteOrder() {
		return collations[collation].loadWeights().decodeCodes(encoded)
	}
	for index := 0; index < len(encoded); index++ {
		character := encoded[index]
		if character == stringEscape {
			index++
			if index == len(encoded) || encoded[index] > stringEscape+1 {
				return nil, false
			}
			character = encoded[index] - 1
		}
		text = append(text, character)
	}
	return text, true
}

// truncateText returns the part of text that an index with a prefix of length characters holds. It counts
// characters after expansion, so that equal strings have equal prefixes.
func (collation Collation) truncateText(text string, length int) string {
	if !collation.HasExpansions() {
		return truncateString(text, length, collation == CollationBinary)
	}
	var prefix []byte
	for cursor := (weightCursor{weights: collations[collation].loadWeights(), text: text}); length > 0 && cursor.advance(); length-- {
		prefix = utf8.AppendRune(prefix, cursor.character)
	}
	return string(prefix)
}

package table

import (
	"cmp"
	_ "embed" // for the weight files
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// Collation is a character set with an order. Character data is always stored as UTF-8; the character set
// only limits which code points are allowed. No collation pads with spaces or expands a character.
type Collation uint8

// The numbers are part of the schema encoding.
const (
	CollationBinary           Collation = iota // binary: any bytes, in byte order
	Collation0900Bin                           // utf8mb4_0900_bin
	CollationBin                               // utf8mb4_bin
	Collation0900AICI                          // utf8mb4_0900_ai_ci
	CollationGeneralCI                         // utf8mb4_general_ci
	CollationUnicodeCI                         // utf8mb4_unicode_ci
	CollationUTF8MB3Bin                        // utf8mb3_bin
	CollationUTF8MB3GeneralCI                  // utf8mb3_general_ci
	CollationUTF8MB3UnicodeCI                  // utf8mb3_unicode_ci
	CollationASCIIBin                          // ascii_bin
	CollationASCIIGeneralCI                    // ascii_general_ci
)

// The weight files are frozen: editing one would change stored keys and state digests.
var (
	//go:embed weights/0900_ai_ci.bin
	encoded0900Weights []byte
	//go:embed weights/general_ci.bin
	encodedGeneralWeights []byte
	//go:embed weights/unicode_ci.bin
	encodedUnicodeWeights []byte

	load0900Weights    = sync.OnceValue(func() *weightTable { return decodeWeights(encoded0900Weights) })
	loadGeneralWeights = sync.OnceValue(func() *weightTable { return decodeWeights(encodedGeneralWeights) })
	loadUnicodeWeights = sync.OnceValue(func() *weightTable { return decodeWeights(encodedUnicodeWeights) })
)

const maxThreeByteRune = 0xffff

var collations = [...]struct {
	name        string
	maxRune     rune
	loadWeights func() *weightTable // nil for byte order
}{
	CollationBinary:           {"binary", 0, nil},
	Collation0900Bin:          {"utf8mb4_0900_bin", utf8.MaxRune, nil},
	CollationBin:              {"utf8mb4_bin", utf8.MaxRune, nil},
	Collation0900AICI:         {"utf8mb4_0900_ai_ci", utf8.MaxRune, load0900Weights},
	CollationGeneralCI:        {"utf8mb4_general_ci", utf8.MaxRune, loadGeneralWeights},
	CollationUnicodeCI:        {"utf8mb4_unicode_ci", utf8.MaxRune, loadUnicodeWeights},
	CollationUTF8MB3Bin:       {"utf8mb3_bin", maxThreeByteRune, nil},
	CollationUTF8MB3GeneralCI: {"utf8mb3_general_ci", maxThreeByteRune, loadGeneralWeights},
	CollationUTF8MB3UnicodeCI: {"utf8mb3_unicode_ci", maxThreeByteRune, loadUnicodeWeights},
	CollationASCIIBin:         {"ascii_bin", utf8.RuneSelf - 1, nil},
	CollationASCIIGeneralCI:   {"ascii_general_ci", utf8.RuneSelf - 1, loadGeneralWeights},
}

// ListCollations returns every supported collation.
func ListCollations() []Collation {
	list := make([]Collation, len(collations))
	for index := range list {
		list[index] = Collation(index)
	}
	return list
}

// LookUpCollation finds a collation by its MySQL name.
func LookUpCollation(name string) (collation Collation, isSupported bool) {
	for index := range collations {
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
	if collation > CollationASCIIGeneralCI {
		return 2
	}
	return 1
}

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
	for ; asciiCount < len(codes) && codes[asciiCount] < utf8.RuneSelf; asciiCount++ {
		codes[asciiCount] = weights.asciiCodes[codes[asciiCount]]
	}
	buffer = buffer[:start+asciiCount]
	for _, character := range text[asciiCount:] {
		if character < utf8.RuneSelf {
			buffer = append(buffer, weights.asciiCodes[character])
		} else {
			buffer = weights.appendCode(buffer, weights.getWeight(character))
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
			if index++; index == len(encoded) || encoded[index] > stringEscape+1 {
				return nil, false
			}
			character = encoded[index] - 1
		}
		text = append(text, character)
	}
	return text, true
}

// weightRun gives the code points from firstRune up to the next run the weights firstWeight + step*offset.
type weightRun struct {
	firstRune         rune
	firstWeight, step int32
}

type weightTable struct {
	runs []weightRun // ends with a sentinel past utf8.MaxRune
	// lowWeights caches the weights of the code points that take one or two bytes in UTF-8.
	lowWeights [0x800]int32
	// asciiWeights holds the distinct weights of ASCII characters in ascending order.
	asciiWeights []int32
	asciiCodes   [utf8.RuneSelf]byte
}

// decodeWeights parses a weight file: per run, uvarint(2*length + step) and varint(first weight minus the previous run's).
func decodeWeights(encoded []byte) *weightTable {
	weights := new(weightTable)
	var run weightRun
	for reader := canon.NewReader(encoded); reader.Remaining() > 0; {
		header := int32(reader.ReadUvarint32())
		run.step = header & 1
		run.firstWeight += int32(reader.ReadVarint())
		weights.runs = append(weights.runs, run)
		run.firstRune += header >> 1
	}
	weights.runs = append(weights.runs, run)
	for character := range weights.lowWeights {
		weights.lowWeights[character] = weights.searchWeight(rune(character))
	}
	weights.asciiWeights = slices.Compact(slices.Sorted(slices.Values(weights.lowWeights[:utf8.RuneSelf])))
	for character := range weights.asciiCodes {
		weights.asciiCodes[character] = weights.appendCode(nil, weights.lowWeights[character])[0]
	}
	return weights
}

func (weights *weightTable) getWeight(character rune) int32 {
	if int(character) < len(weights.lowWeights) {
		return weights.lowWeights[character]
	}
	return weights.searchWeight(character)
}

func (weights *weightTable) searchWeight(character rune) int32 {
	index, isFirst := slices.BinarySearchFunc(weights.runs, character, func(run weightRun, target rune) int { return cmp.Compare(run.firstRune, target) })
	if !isFirst {
		index--
	}
	run := weights.runs[index]
	return run.firstWeight + run.step*(character-run.firstRune)
}

// appendCode appends the key code of a weight. The weight of an ASCII character takes one even byte, so
// typical keys are as short as their text. Any other weight takes the odd byte between its two ASCII
// neighbors and three bytes of seven bits each.
func (weights *weightTable) appendCode(buffer []byte, weight int32) []byte {
	rank, isASCII := slices.BinarySearch(weights.asciiWeights, weight)
	if isASCII {
		return append(buffer, byte(2*rank+2))
	}
	return append(buffer, byte(2*rank+1), byte(weight>>14)|0x80, byte(weight>>7)|0x80, byte(weight)|0x80)
}

// decodeCodes maps each code to the lowest code point of its weight.
func (weights *weightTable) decodeCodes(encoded []byte) (text []byte, isValid bool) {
	for len(encoded) > 0 {
		var weight int32
		switch rank := int(encoded[0]-1) / 2; {
		case encoded[0]%2 == 0 && rank < len(weights.asciiWeights):
			weight, encoded = weights.asciiWeights[rank], encoded[1:]
		case encoded[0]%2 == 1 && len(encoded) >= 4:
			weight, encoded = int32(encoded[1]&0x7f)<<14|int32(encoded[2]&0x7f)<<7|int32(encoded[3]&0x7f), encoded[4:]
		default:
			return nil, false
		}
		character, isFound := weights.findRune(weight)
		if !isFound {
			return nil, false
		}
		text = utf8.AppendRune(text, character)
	}
	return text, true
}

func (weights *weightTable) findRune(weight int32) (character rune, isFound bool) {
	for index, run := range weights.runs[:len(weights.runs)-1] {
		if offset := weight - run.firstWeight; offset >= 0 && offset <= run.step*(weights.runs[index+1].firstRune-run.firstRune-1) {
			return run.firstRune + offset, true
		}
	}
	return 0, false
}

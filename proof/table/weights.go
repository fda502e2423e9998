package table

import (
	"cmp"
	_ "embed" // for the weight files
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// The weight files are frozen: editing one would change stored keys and state digests.
var (
	//go:embed weights/0900_ai_ci.bin
	encoded0900Weights []byte
	//go:embed weights/general_ci.bin
	encodedGeneralWeights []byte
	//go:embed weights/unicode_ci.bin
	encodedUnicodeWeights []byte
	//go:embed weights/0900_ai_ci_v2.bin
	encoded0900V2Weights []byte
	//go:embed weights/0900_ai_ci_v2_expansions.bin
	encoded0900V2Expansions []byte
	//go:embed weights/unicode_ci_v2.bin
	encodedUnicodeV2Weights []byte
	//go:embed weights/unicode_ci_v2_expansions.bin
	encodedUnicodeV2Expansions []byte

	load0900Weights      = sync.OnceValue(func() *weightTable { return decodeWeights(encoded0900Weights, nil) })
	loadGeneralWeights   = sync.OnceValue(func() *weightTable { return decodeWeights(encodedGeneralWeights, nil) })
	loadUnicodeWeights   = sync.OnceValue(func() *weightTable { return decodeWeights(encodedUnicodeWeights, nil) })
	load0900V2Weights    = sync.OnceValue(func() *weightTable { return decodeWeights(encoded0900V2Weights, encoded0900V2Expansions) })
	loadUnicodeV2Weights = sync.OnceValue(func() *weightTable { return decodeWeights(encodedUnicodeV2Weights, encodedUnicodeV2Expansions) })
)

// weightRun gives the code points from firstRune up to the next run the weights firstWeight + step*offset.
type weightRun struct {
	firstRune         rune
	firstWeight, step int32
}

type weightTable struct {
	runs []weightRun // ends with a sentinel past utf8.MaxRune
	// lowWeights caches the weights of the code points of the first three planes, which have nearly all runs, so that
	// the cost of a comparison does not depend on the characters. highRuns covers the other planes.
	lowWeights [0x30000]int32
	highRuns   []weightRun
	// expansions is nil if each character has one weight. Otherwise a character of weight 0 stands for its
	// entry, and is ignored if it has none.
	expansions map[rune]string
	// asciiWeights holds the distinct weights of ASCII characters in ascending order.
	asciiWeights []int32
	// asciiCodes holds the key code of each ASCII character, or 0 if it is ignored.
	asciiCodes [utf8.RuneSelf]byte
}

// decodeWeights parses a weight file: per run, uvarint(2*length + step) and varint(first weight minus the previous run's).
func decodeWeights(encoded, encodedExpansions []byte) *weightTable {
	weights := &weightTable{expansions: decodeExpansions(encodedExpansions)}
	var run weightRun
	for reader := canon.NewReader(encoded); reader.Remaining() > 0; {
		header := int32(reader.ReadUvarint32())
		run.step = header & 1
		run.firstWeight += int32(reader.ReadVarint())
		weights.runs = append(weights.runs, run)
		run.firstRune += header >> 1
	}
	weights.runs = append(weights.runs, run)
	weights.highRuns = weights.runs
	for character := range rune(len(weights.lowWeights)) {
		if weights.highRuns[1].firstRune == character {
			weights.highRuns = weights.highRuns[1:]
		}
		weights.lowWeights[character] = weights.highRuns[0].getWeight(character)
	}
	weights.asciiWeights = slices.Compact(slices.Sorted(slices.Values(weights.lowWeights[:utf8.RuneSelf])))
	weights.asciiWeights = slices.DeleteFunc(weights.asciiWeights, weights.isReplaced)
	for character, weight := range weights.lowWeights[:utf8.RuneSelf] {
		if !weights.isReplaced(weight) {
			weights.asciiCodes[character] = weights.appendCode(nil, weight)[0]
		}
	}
	return weights
}

func (weights *weightTable) getWeight(character rune) int32 {
	if int(character) < len(weights.lowWeights) {
		return weights.lowWeights[character]
	}
	index, isFirst := slices.BinarySearchFunc(weights.highRuns, character, func(run weightRun, target rune) int { return cmp.Compare(run.firstRune, target) })
	if !isFirst {
		index--
	}
	return weights.highRuns[index].getWeight(character)
}

func (run weightRun) getWeight(character rune) int32 {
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

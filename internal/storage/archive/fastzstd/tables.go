package fastzstd

import (
	"math/bits"
	"slices"
)

// The predefined distributions and length codes of RFC 8878, sections 3.1.1.3.2.2 and 3.1.1.3.2.1.1. A count of -1 is "less than 1".
const lengthAccuracy, offsetAccuracy = 6, 5

var (
	literalTable = buildStateTable(lengthAccuracy, []int{4, 3}, repeat(2, 11), repeat(1, 3), repeat(2, 9), []int{3, 2}, repeat(1, 5), repeat(-1, 4))
	matchTable   = buildStateTable(lengthAccuracy, []int{1, 4, 3}, repeat(2, 6), repeat(1, 37), repeat(-1, 7))
	offsetTable  = buildStateTable(offsetAccuracy, repeat(1, 6), repeat(2, 3), repeat(1, 15), repeat(-1, 5))

	literalLengthCodes = buildLengthCodes(repeat(0, 16), []int{1, 1, 1, 1, 2, 2, 3, 3, 4, 6})
	matchLengthCodes   = buildLengthCodes(repeat(0, 32), []int{1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5})
)

func repeat(value, count int) []int { return slices.Repeat([]int{value}, count) }

// transition is a decoder's state, and the bits that lead from it to the state of the following sequence.
type transition struct{ state, bits, bitCount, _ uint8 }

const maxStateCount, maxSymbolCount = 1 << lengthAccuracy, 64

// stateTable is indexed by symbol, and by the state of the following sequence.
type stateTable [maxSymbolCount][maxStateCount]transition

func (table *stateTable) findStep(symbol uint8, following transition) transition {
	return table[symbol%maxSymbolCount][following.state%maxStateCount]
}

// buildStateTable inverts the decoding table of section 4.1.1.
func buildStateTable(accuracy int, countGroups ...[]int) *stateTable {
	counts, stateCount := slices.Concat(countGroups...), 1<<accuracy
	symbols, end, position := make([]int, stateCount), stateCount, 0
	for symbol, count := range counts {
		if count < 0 {
			end--
			symbols[end] = symbol
		}
	}
	for symbol, count := range counts {
		for range count {
			symbols[position] = symbol
			for isTaken := true; isTaken; isTaken = position >= end {
				position = (position + stateCount/2 + stateCount/8 + 3) % stateCount
			}
		}
	}
	table := new(stateTable)
	for state, symbol := range symbols {
		rank := max(counts[symbol], 1)
		counts[symbol] = rank + 1
		bitCount := accuracy + 1 - bits.Len(uint(rank))
		for value := range 1 << bitCount {
			table[symbol][rank<<bitCount-stateCount+value] = transition{state: uint8(state), bits: uint8(value), bitCount: uint8(bitCount)}
		}
	}
	return table
}

// lengthCode stands for 2^bitCount lengths, from a multiple of that number on.
type lengthCode struct{ symbol, bitCount uint8 }

// lengthCodes has the codes of the lengths below 2^shortLengthBits. Each larger power of two starts one more.
type lengthCodes [1 << shortLengthBits]lengthCode

const shortLengthBits = 7

func buildLengthCodes(bitCountGroups ...[]int) *lengthCodes {
	var codes []lengthCode
	for symbol, bitCount := range slices.Concat(bitCountGroups...) {
		codes = append(codes, slices.Repeat([]lengthCode{{uint8(symbol), uint8(bitCount)}}, 1<<bitCount)...)
	}
	return (*lengthCodes)(codes)
}

func (codes *lengthCodes) findCode(length uint32) (code lengthCode, extraBits uint32) {
	if code = codes[min(length, uint32(len(codes)-1))]; length >= uint32(len(codes)) {
		bitCount := uint8(bits.Len32(length) - 1)
		code = lengthCode{code.symbol + 1 + bitCount - shortLengthBits, bitCount}
	}
	return code, length & (1<<(code.bitCount%32) - 1)
}

package table

import (
	"cmp"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// decodeExpansions parses an expansion file: per character, uvarint(code point minus the previous one) and its text.
func decodeExpansions(encoded []byte) map[rune]string {
	if encoded == nil {
		return nil
	}
	expansions, character := map[rune]string{}, rune(0)
	for reader := canon.NewReader(encoded); reader.Remaining() > 0; {
		character += rune(reader.ReadUvarint32())
		expansions[character] = reader.ReadString()
	}
	return expansions
}

// isReplaced reports whether the characters of weight are expanded or ignored.
func (weights *weightTable) isReplaced(weight int32) bool {
	return weight == 0 && weights.expansions != nil
}

// weightCursor iterates over the characters of text after expansion.
type weightCursor struct {
	weights *weightTable
	// expansion is the unread part of the current character's expansion, which precedes text.
	expansion, text string

	character rune
	weight    int32
}

// advance sets character and weight, or returns false at the end of the text.
func (cursor *weightCursor) advance() bool {
	for {
		unread := &cursor.text
		if cursor.expansion != "" {
			unread = &cursor.expansion
		}
		character, length := utf8.DecodeRuneInString(*unread)
		if length == 0 {
			return false
		}
		*unread = (*unread)[length:]
		cursor.character, cursor.weight = character, cursor.weights.getWeight(character)
		if !cursor.weights.isReplaced(cursor.weight) {
			return true
		}
		cursor.expansion = cursor.weights.expansions[character]
	}
}

// readWeight returns the next weight, or -1 at the end of the text.
func (cursor *weightCursor) readWeight() int32 {
	if !cursor.advance() {
		return -1
	}
	return cursor.weight
}

func (weights *weightTable) compareExpanded(left, right string) int {
	for ; left != "" && right != "" && left[0]|right[0] < utf8.RuneSelf; left, right = left[1:], right[1:] {
		leftCode, rightCode := weights.asciiCodes[left[0]], weights.asciiCodes[right[0]]
		if leftCode == 0 || rightCode == 0 {
			break
		} else if leftCode != rightCode {
			return cmp.Compare(leftCode, rightCode)
		}
	}
	leftCursor, rightCursor := weightCursor{weights: weights, text: left}, weightCursor{weights: weights, text: right}
	for {
		leftWeight, rightWeight := leftCursor.readWeight(), rightCursor.readWeight()
		if leftWeight != rightWeight || leftWeight < 0 {
			return cmp.Compare(leftWeight, rightWeight)
		}
	}
}

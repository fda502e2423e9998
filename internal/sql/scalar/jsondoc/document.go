// Package jsondoc implements MySQL's operations on JSON. They work on normalized text and build no tree, so
// their memory is proportional to the text, and a part of a document is a substring of it.
package jsondoc

import (
	"cmp"
	"iter"
	"strings"
)

// Document is valid JSON as MySQL prints it: a space follows each comma and colon, and an object's names are
// distinct and ordered by length and then bytes. Numbers without an exponent keep their digits.
type Document string

// Null is the JSON value null.
const Null Document = "null"

// Kind is the type of a JSON value. Values of different kinds compare in this order.
type Kind uint8

// The kinds of JSON values.
const (
	KindNull Kind = iota
	KindNumber
	KindString
	KindObject
	KindArray
	KindBoolean
)

// Kind returns the type of the outermost value.
func (document Document) Kind() Kind {
	switch document[0] {
	case 'n':
		return KindNull
	case '"':
		return KindString
	case '{':
		return KindObject
	case '[':
		return KindArray
	case 't', 'f':
		return KindBoolean
	}
	return KindNumber
}

// separators are the characters between the values of an array, and the names and values of an object.
const separators = " \t\r\n,:"

// cutValue splits valid JSON after its first value. The value is empty at the end of an array or object.
func cutValue(text string) (value Document, suffix string) {
	text = strings.TrimLeft(text, separators)
	depth, index := 0, 0
	for ; index < len(text); index++ {
		switch text[index] {
		case '"':
			for index++; text[index] != '"'; index++ {
				if text[index] == '\\' {
					index++
				}
			}
		case '[', '{':
			depth++
		case ']', '}':
			if depth == 0 {
				return Document(text[:index]), text[index:]
			}
			depth--
		case ' ', '\t', '\r', '\n', ',', ':':
			if depth == 0 {
				return Document(text[:index]), text[index:]
			}
		}
	}
	return Document(text), ""
}

// Elements yields the elements of an array. Any other value counts as an array that holds it.
func (document Document) Elements() iter.Seq2[int, Document] {
	return func(yield func(int, Document) bool) {
		if document.Kind() != KindArray {
			yield(0, document)
			return
		}
		element, suffix := cutValue(string(document[1:]))
		for index := 0; element != "" && yield(index, element); index++ {
			element, suffix = cutValue(suffix)
		}
	}
}

// Members yields the names and values of an object, and nothing for another value.
func (document Document) Members() iter.Seq2[string, Document] {
	return func(yield func(string, Document) bool) {
		if document.Kind() != KindObject {
			return
		}
		for name, suffix := cutValue(string(document[1:])); name != ""; name, suffix = cutValue(suffix) {
			var value Document
			value, suffix = cutValue(suffix)
			if !yield(name.Unquote(), value) {
				return
			}
		}
	}
}

// CountChildren returns the number of members or elements, and 1 for a scalar.
func (document Document) CountChildren() (count int) {
	if document.Kind() != KindObject {
		return document.countElements()
	}
	for range document.Members() {
		count++
	}
	return count
}

func (document Document) countElements() (count int) {
	for range document.Elements() {
		count++
	}
	return count
}

// ComputeDepth returns 1 for a scalar or an empty container, and otherwise 1 plus the depth of the deepest child.
func (document Document) ComputeDepth() (maxDepth int) {
	depth := 1
	for text := string(document); text != ""; text = strings.TrimLeft(text, separators) {
		switch text[0] {
		case ']', '}':
			depth, text = depth-1, text[1:]
		case '[', '{':
			maxDepth, depth, text = max(maxDepth, depth), depth+1, text[1:]
		default:
			maxDepth = max(maxDepth, depth)
			_, text = cutValue(text)
		}
	}
	return maxDepth
}

func compareNames(left, right string) int {
	return cmp.Or(cmp.Compare(len(left), len(right)), strings.Compare(left, right))
}

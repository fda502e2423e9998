package jsondoc

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/proof/table"
)

// Parse validates and normalizes JSON text. It accepts what a JSON column stores.
func Parse(text string) (document Document, isValid bool) {
	columnType := table.Type{Kind: table.TypeJSON}
	if columnType.ValidateValue(table.NewString(text)) != nil {
		return "", false
	}
	return Normalize(text), true
}

// Normalize converts valid JSON text.
func Normalize(validText string) Document {
	if isNormalized(validText) {
		return Document(validText)
	}
	document, _ := normalizeValue(strings.TrimLeft(validText, separators))
	return document
}

// isNormalized recognizes most normalized documents, as assignments store them, without allocating.
func isNormalized(validText string) bool {
	// previousNames has the last name, with quotes, of each open object.
	previousNames, lastString := make([]string, 0, 8), ""
	for index := 0; index < len(validText); index++ {
		switch validText[index] {
		case '"':
			lastString = validText[index : index+strings.IndexByte(validText[index+1:], '"')+2]
			index += len(lastString) - 1
			if strings.IndexByte(lastString, '\\') >= 0 {
				return false
			}
		case '{':
			previousNames = append(previousNames, "")
		case '}':
			previousNames = previousNames[:len(previousNames)-1]
		case ':':
			if compareNames(previousNames[len(previousNames)-1], lastString) >= 0 {
				return false
			}
			previousNames[len(previousNames)-1] = lastString
			fallthrough
		case ',':
			index++
			if validText[index] != ' ' {
				return false
			}
		case ' ', '\t', '\r', '\n', 'E':
			return false
		case 'e':
			if validText[index-1] <= '9' {
				return false
			}
		}
	}
	return true
}

// normalizeValue converts the value at the start of text. suffix starts at the next value or closing bracket.
func normalizeValue(text string) (document Document, suffix string) {
	switch text[0] {
	case '[':
		var array ArrayBuilder
		for suffix = strings.TrimLeft(text[1:], separators); suffix[0] != ']'; {
			document, suffix = normalizeValue(suffix)
			array.Add(document)
		}
		document, suffix = array.Build(), suffix[1:]
	case '{':
		var object ObjectBuilder
		for suffix = strings.TrimLeft(text[1:], separators); suffix[0] != '}'; {
			name, valueText := cutValue(suffix)
			document, suffix = normalizeValue(strings.TrimLeft(valueText, separators))
			object.Add(name.Unquote(), document)
		}
		document, suffix = object.Build(), suffix[1:]
	default:
		document, suffix = cutValue(text)
		document = normalizeScalar(document)
	}
	return document, strings.TrimLeft(suffix, separators)
}

func normalizeScalar(scalar Document) Document {
	if scalar.Kind() == KindString && strings.Contains(string(scalar), `\`) {
		return NewString(scalar.Unquote())
	} else if scalar.Kind() == KindNumber && strings.ContainsAny(string(scalar), "eE") {
		if number, err := strconv.ParseFloat(string(scalar), 64); err == nil {
			return NewDouble(number)
		}
	}
	return scalar
}

// NewDouble returns a finite number with a fraction or an exponent.
func NewDouble(number float64) Document {
	text := table.NewFloat64(number).String()
	if !strings.ContainsAny(text, ".e") {
		text += ".0"
	}
	return Document(text)
}

// NewString quotes UTF-8 text.
func NewString(text string) Document {
	quoted := append(make([]byte, 0, len(text)+2), '"')
	for _, character := range []byte(text) {
		if character >= ' ' && character != '"' && character != '\\' {
			quoted = append(quoted, character)
		} else if index := strings.IndexByte("\"\\\b\f\n\r\t", character); index >= 0 {
			quoted = append(quoted, '\\', `"\bfnrt`[index])
		} else {
			quoted = fmt.Appendf(quoted, `\u%04x`, character)
		}
	}
	return Document(append(quoted, '"'))
}

// Unquote returns the content of a string, and the text of any other value.
func (document Document) Unquote() string {
	if document.Kind() != KindString {
		return string(document)
	} else if !strings.Contains(string(document), `\`) {
		return string(document[1 : len(document)-1])
	}
	var content string
	_ = json.Unmarshal([]byte(document), &content) // A Document is valid.
	return content
}

// ArrayBuilder builds an array. The zero value is an empty one.
type ArrayBuilder struct{ elements []byte }

// Add appends an element.
func (array *ArrayBuilder) Add(element Document) {
	if len(array.elements) > 0 {
		array.elements = append(array.elements, ", "...)
	}
	array.elements = append(array.elements, element...)
}

// Size returns the length of the array's text.
func (array *ArrayBuilder) Size() int { return len(array.elements) + len("[]") }

// Build returns the array of the elements so far.
func (array *ArrayBuilder) Build() Document { return "[" + Document(array.elements) + "]" }

// ObjectBuilder builds an object. The zero value is an empty one.
type ObjectBuilder struct{ members []member }

type member struct {
	name  string
	value Document
}

// Add sets a member. The last value of a name counts, and an empty value removes the member.
func (object *ObjectBuilder) Add(name string, value Document) {
	object.members = append(object.members, member{name, value})
}

// Build returns the object of the members so far.
func (object *ObjectBuilder) Build() Document {
	slices.SortStableFunc(object.members, func(left, right member) int { return compareNames(left.name, right.name) })
	text := []byte("{")
	for index, current := range object.members {
		if current.value == "" || index+1 < len(object.members) && object.members[index+1].name == current.name {
			continue
		}
		if len(text) > 1 {
			text = append(text, ", "...)
		}
		text = append(append(append(text, NewString(current.name)...), ": "...), current.value...)
	}
	return Document(append(text, '}'))
}

package jsondoc

import (
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/proof/table"
)

// Path selects values of a document. The empty path is $, the document itself.
type Path []step

type stepKind uint8

const (
	stepMember  stepKind = iota // .name
	stepElement                 // [1]
	stepAllMembers
	stepRange       // [1 to 2] or [*]
	stepDescendants // **
)

type step struct {
	kind stepKind
	name string
	// first and last are inclusive array indexes. A negative one counts from the end: -1 is "last".
	first, last int
}

const (
	indexSyntax      = `(\d{1,10}|last(?:\s*-\s*\d{1,10})?)`
	identifierSyntax = `[\pL\p{Nl}$_][\pL\pN\pM\p{Pc}$]*`
)

var (
	stepSyntax = regexp.MustCompile(`^\s*(?:\*\*|\.\s*(\*|"(?:[^"\\]|\\.)*"|` + identifierSyntax + `)|` +
		`\[\s*(?:(\*)|` + indexSyntax + `(?:\s+to\s+` + indexSyntax + `)?)\s*\])`)
	identifier = regexp.MustCompile(`^` + identifierSyntax + `$`)
)

// maxDescendantSteps limits the ** of a path. Each one can read every value once for each level that contains it.
const maxDescendantSteps = 3

// ParsePath parses MySQL's path syntax.
func ParsePath(text string) (path Path, isValid bool) {
	text, isValid = strings.CutPrefix(strings.TrimSpace(text), "$")
	descendantStepCount := 0
	for isValid && text != "" {
		match := stepSyntax.FindStringSubmatch(text)
		if match == nil || len(path) > 2*table.MaxJSONDepth {
			return nil, false
		}
		var next step
		next, isValid = parseStep(match[1], match[2] != "", match[3], match[4])
		path, text = append(path, next), text[len(match[0]):]
		if next.kind == stepDescendants {
			descendantStepCount++
			isValid = text != "" && text[0] != '*'
		}
	}
	return path, isValid && descendantStepCount <= maxDescendantSteps
}

func parseStep(name string, isAllElements bool, first, last string) (parsed step, isValid bool) {
	switch {
	case name == "*":
		return step{kind: stepAllMembers}, true
	case strings.HasPrefix(name, `"`):
		quoted, isValid := Parse(name)
		if !isValid {
			return step{}, false
		}
		return step{name: quoted.Unquote()}, true
	case name != "":
		return step{name: name}, true
	case isAllElements:
		return step{kind: stepRange, name: "*", last: -1}, true
	case last != "":
		parsed = step{kind: stepRange, first: parseIndex(first), last: parseIndex(last)}
		return parsed, parsed.first <= parsed.last || parsed.first >= 0 && parsed.last < 0
	case first != "":
		return step{kind: stepElement, first: parseIndex(first), last: parseIndex(first)}, true
	}
	return step{kind: stepDescendants}, true
}

func parseIndex(text string) int {
	index, _ := strconv.Atoi(strings.TrimLeft(text, "last- \t\n\f\r")) // It is 0 for "last" alone.
	if strings.HasPrefix(text, "last") {
		return -1 - index
	}
	return index
}

// HasWildcard reports whether the path can select several values.
func (path Path) HasWildcard() bool {
	return slices.ContainsFunc(path, func(current step) bool { return current.kind > stepElement })
}

// EndsWithElement reports whether the last step is an array index.
func (path Path) EndsWithElement() bool {
	return len(path) > 0 && path[len(path)-1].kind == stepElement
}

// resolveIndexes returns the step's indexes from the start of the array.
func (current step) resolveIndexes(array Document) (first, last int) {
	first, last = current.first, current.last
	if first < 0 {
		first += array.countElements()
	}
	if last < 0 {
		last += array.countElements()
	}
	return first, last
}

// Find yields each selected value once.
func (path Path) Find(document Document) iter.Seq[Document] {
	return func(yield func(Document) bool) {
		search := pathSearch{yield: yield}
		if slices.ContainsFunc(path, func(current step) bool { return current.kind == stepDescendants }) {
			search.isVisited = map[visit]bool{}
		}
		search.visitValue(document, path)
	}
}

type pathSearch struct {
	yield func(Document) bool
	// isVisited is set for a path with **, which can reach a value in exponentially many ways.
	isVisited map[visit]bool
}

type visit struct {
	start     *byte
	stepCount int
}

// visitValue reports whether the search continues.
func (search *pathSearch) visitValue(value Document, path Path) bool {
	isContainer := value.Kind() == KindArray || value.Kind() == KindObject
	if search.isVisited != nil && (len(path) == 0 || isContainer && path[0].kind == stepDescendants) {
		key := visit{value.getStart(), len(path)}
		if search.isVisited[key] {
			return true
		}
		search.isVisited[key] = true
	}
	if len(path) == 0 {
		return search.yield(value)
	}
	current, remaining := path[0], path[1:]
	if current.kind == stepDescendants {
		if !search.visitValue(value, remaining) {
			return false
		}
		current, remaining = step{kind: stepAllMembers}, path
		if value.Kind() == KindArray {
			current = step{kind: stepRange, last: -1}
		}
	}
	if current.kind == stepMember || current.kind == stepAllMembers {
		for name, child := range value.Members() {
			if (current.kind == stepAllMembers || name == current.name) && !search.visitValue(child, remaining) {
				return false
			}
		}
	} else if current.name != "*" || value.Kind() == KindArray {
		first, last := current.resolveIndexes(value)
		for index, child := range value.Elements() {
			if index >= first && index <= last && !search.visitValue(child, remaining) {
				return false
			}
		}
	}
	return true
}

// getStart identifies a value within the document that it is a substring of.
func (document Document) getStart() *byte { return &table.NewString(string(document)).Bytes()[0] }

// FindStrings yields the path and content of every string at or below a value that one of roots selects.
// A path is valid until the next one is yielded.
func (document Document) FindStrings(roots []Path, isCanceled func() bool) iter.Seq2[[]byte, string] {
	return func(yield func([]byte, string) bool) {
		search := stringSearch{yield: yield, isRoot: map[*byte]bool{}}
		for _, root := range roots {
			if isCanceled() {
				return
			}
			for value := range root.Find(document) {
				search.isRoot[value.getStart()] = true
			}
		}
		search.visitValue(document, []byte("$"), false)
	}
}

type stringSearch struct {
	yield  func([]byte, string) bool
	isRoot map[*byte]bool
}

func (search *stringSearch) visitValue(value Document, path []byte, isSelected bool) bool {
	isSelected = isSelected || search.isRoot[value.getStart()]
	childPath := path
	switch value.Kind() {
	case KindString:
		return !isSelected || search.yield(path, value.Unquote())
	case KindArray:
		for index, element := range value.Elements() {
			childPath = append(childPath[:len(path)], "["+strconv.Itoa(index)+"]"...)
			if !search.visitValue(element, childPath, isSelected) {
				return false
			}
		}
	case KindObject:
		for name, child := range value.Members() {
			if !identifier.MatchString(name) {
				name = string(NewString(name))
			}
			childPath = append(childPath[:len(path)], "."+name...)
			if !search.visitValue(child, childPath, isSelected) {
				return false
			}
		}
	}
	return true
}

package jsondoc

import "maps"

// Edit is a change to the value at a path.
type Edit uint8

// The edits of JSON_SET, JSON_INSERT, JSON_REPLACE, JSON_REMOVE, JSON_ARRAY_APPEND and JSON_ARRAY_INSERT.
const (
	EditSet Edit = iota
	EditInsert
	EditReplace
	EditRemove
	EditArrayAppend
	EditArrayInsert
)

// Apply returns the changed document. path must have no wildcard, and must not be empty for EditRemove,
// which ignores value.
func (edit Edit) Apply(document Document, path Path, value Document) Document {
	switch {
	case len(path) > 0 && path[0].kind == stepMember:
		return edit.applyToMember(document, path, value)
	case len(path) > 0:
		return edit.applyToElement(document, path, value)
	case edit == EditInsert:
		return document
	case edit == EditRemove:
		return ""
	case edit == EditArrayAppend:
		return concatenateArrays(document, "["+value+"]")
	}
	return value
}

func (edit Edit) applyToMember(document Document, path Path, value Document) Document {
	if document.Kind() != KindObject {
		return document
	}
	var object ObjectBuilder
	if len(path) == 1 && edit <= EditInsert {
		object.Add(path[0].name, value)
	}
	for name, child := range document.Members() {
		if name == path[0].name {
			child = edit.Apply(child, path[1:], value)
		}
		object.Add(name, child)
	}
	return object.Build()
}

func (edit Edit) applyToElement(document Document, path Path, value Document) Document {
	target, _ := path[0].resolveIndexes(document)
	count, isLastStep := document.countElements(), len(path) == 1
	exists := target >= 0 && target < count
	inserts := isLastStep && (edit == EditArrayInsert || edit <= EditInsert && !exists)
	switch isArray := document.Kind() == KindArray; {
	case !exists && !inserts, !isArray && isLastStep && (edit == EditRemove || edit == EditArrayInsert):
		return document
	case !isArray && exists:
		return edit.Apply(document, path[1:], value)
	}
	var array ArrayBuilder
	for index, element := range document.Elements() {
		if index == max(target, 0) && inserts {
			array.Add(value)
		} else if index == target {
			element = edit.Apply(element, path[1:], value)
		}
		if element != "" {
			array.Add(element)
		}
	}
	if target >= count || count == 0 {
		array.Add(value)
	}
	return array.Build()
}

func concatenateArrays(documents ...Document) Document {
	var array ArrayBuilder
	for _, document := range documents {
		for _, element := range document.Elements() {
			array.Add(element)
		}
	}
	return array.Build()
}

// MergePreserving implements JSON_MERGE_PRESERVE.
func MergePreserving(left, right Document) Document {
	if left.Kind() != KindObject || right.Kind() != KindObject {
		return concatenateArrays(left, right)
	}
	return mergeObjects(left, right, func(existing, added Document) Document {
		if existing == "" {
			return added
		}
		return MergePreserving(existing, added)
	})
}

// MergePatch applies a patch as RFC 7396 defines it.
func MergePatch(target, patch Document) Document {
	if patch.Kind() != KindObject {
		return patch
	}
	return mergeObjects(target, patch, func(existing, added Document) Document {
		if added == Null {
			return ""
		} else if existing == "" {
			existing = Null
		}
		return MergePatch(existing, added)
	})
}

// mergeObjects calls merge for each member of right. existing is empty if left lacks the member.
func mergeObjects(left, right Document, merge func(existing, added Document) Document) Document {
	var object ObjectBuilder
	for name, value := range left.Members() {
		object.Add(name, value)
	}
	members := maps.Collect(left.Members())
	for name, value := range right.Members() {
		object.Add(name, merge(members[name], value))
	}
	return object.Build()
}

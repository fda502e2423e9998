package prooftest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// ListEdits returns every single edit of a JSON document, keyed by a description: each value changed,
// each member removed, each array element removed, repeated or swapped, and an unknown member added to
// each object. The edited documents have their members in alphabetical order.
func ListEdits(document []byte) (map[string][]byte, error) {
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.UseNumber()
	var root any
	if err := decoder.Decode(&root); err != nil {
		return nil, err
	}
	documents := map[string][]byte{}
	for description, edited := range editValue(root) {
		encoded, err := json.Marshal(edited)
		if err != nil {
			return nil, err
		}
		documents[description] = encoded
	}
	return documents, nil
}

func editValue(value any) map[string]any {
	edits := map[string]any{}
	switch value := value.(type) {
	case map[string]any:
		editMembers := func(description string, edit func(map[string]any)) {
			members := maps.Clone(value)
			edit(members)
			edits[description] = members
		}
		editMembers(" extended", func(members map[string]any) { members["note"] = "approved" })
		for name, member := range value {
			editMembers("."+name+" removed", func(members map[string]any) { delete(members, name) })
			for description, edited := range editValue(member) {
				editMembers("."+name+description, func(members map[string]any) { members[name] = edited })
			}
		}
	case []any:
		for index, element := range value {
			splice := func(description string, count int, replacement ...any) {
				edits[fmt.Sprintf("[%d]%s", index, description)] = slices.Concat(value[:index], replacement, value[index+count:])
			}
			splice(" removed", 1)
			splice(" repeated", 1, element, element)
			if index+1 < len(value) && fmt.Sprint(element) != fmt.Sprint(value[index+1]) {
				splice(" swapped", 2, value[index+1], element)
			}
			for description, edited := range editValue(element) {
				splice(description, 1, edited)
			}
		}
	case json.Number:
		number, _ := value.Int64()
		edits[" incremented"], edits[" decremented"] = number+1, number-1
		edits[" quoted"] = strconv.FormatInt(number, 10)
	case bool:
		edits[" negated"] = !value
	case string:
		edits[" extended"] = value + "00"
		if strings.HasSuffix(value, "0") {
			edits[" changed"] = value[:len(value)-1] + "1"
		} else if value != "" {
			edits[" changed"] = value[:len(value)-1] + "0"
		}
	}
	return edits
}

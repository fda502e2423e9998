package proof

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// UnmarshalStrict decodes content into the struct that target points to, and accepts it only if
// encoding the result gives the same JSON value. Whitespace, member order and string escapes are
// free. Unknown, duplicate, missing and differently capitalized members are errors, all of which
// encoding/json ignores; any of them could show a reader something that was never verified.
// Errors wrap canon.ErrMalformed.
func UnmarshalStrict(content []byte, target any) error {
	if err := unmarshalAndCompare(content, target); err != nil {
		return fmt.Errorf("%w: %w", canon.ErrMalformed, err)
	}
	return nil
}

func unmarshalAndCompare(content []byte, target any) error {
	if err := json.Unmarshal(content, target); err != nil {
		return err
	}
	reencoded, err := json.Marshal(target)
	if err != nil || bytes.Equal(reencoded, bytes.TrimSpace(content)) {
		return err
	}
	expected, err := parseJSON(reencoded)
	if err != nil {
		return err
	}
	actual, err := parseJSON(content)
	if err != nil {
		return err
	}
	return compareJSON("$", expected, actual)
}

func parseJSON(content []byte) (any, error) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	return readJSONValue(decoder)
}

// readJSONValue is like Decode into an any, but rejects duplicate members. The preceding
// json.Unmarshal has checked the syntax and bounded the nesting depth.
func readJSONValue(decoder *json.Decoder) (any, error) {
	token, err := decoder.Token()
	if err != nil {
		return nil, err
	}
	switch token {
	case json.Delim('['):
		elements := []any{}
		for decoder.More() {
			element, err := readJSONValue(decoder)
			if err != nil {
				return nil, err
			}
			elements = append(elements, element)
		}
		_, err = decoder.Token()
		return elements, err
	case json.Delim('{'):
		members := map[string]any{}
		for decoder.More() {
			nameToken, err := decoder.Token()
			if err != nil {
				return nil, err
			}
			name, _ := nameToken.(string)
			if _, exists := members[name]; exists {
				return nil, fmt.Errorf("duplicate member %q", name)
			}
			members[name], err = readJSONValue(decoder)
			if err != nil {
				return nil, err
			}
		}
		_, err = decoder.Token()
		return members, err
	}
	return token, nil
}

func compareJSON(path string, expected, actual any) error {
	switch expected := expected.(type) {
	case map[string]any:
		members, isObject := actual.(map[string]any)
		if !isObject {
			return fmt.Errorf("%s: expected an object", path)
		}
		return compareJSONMembers(path, expected, members)
	case []any:
		elements, isArray := actual.([]any)
		if !isArray || len(elements) != len(expected) {
			return fmt.Errorf("%s: expected an array of %d elements", path, len(expected))
		}
		for index := range expected {
			if err := compareJSON(fmt.Sprintf("%s[%d]", path, index), expected[index], elements[index]); err != nil {
				return err
			}
		}
	default:
		if expected != actual {
			return fmt.Errorf("%s: value is not in its canonical form %#v", path, expected)
		}
	}
	return nil
}

func compareJSONMembers(path string, expected, actual map[string]any) error {
	for _, name := range slices.Sorted(maps.Keys(actual)) {
		if _, exists := expected[name]; !exists {
			return fmt.Errorf("%s: member %q is unknown, or is empty and must be omitted", path, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		value, exists := actual[name]
		if !exists {
			return fmt.Errorf("%s: member %q is missing", path, name)
		}
		if err := compareJSON(path+"."+name, expected[name], value); err != nil {
			return err
		}
	}
	return nil
}

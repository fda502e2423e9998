package sqltype

import (
	"context"
	"encoding/json"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/vinterhall/vinterdb/proof/table"
)

// StoredJSON is the text of a JSON column as a value of the library. The library's own
// parser reads every number as a DOUBLE, so JSON_SET would corrupt the others.
type StoredJSON string

// Clone implements sql.JSONWrapper.
func (text StoredJSON) Clone(context.Context) sql.JSONWrapper { return text }

// ToInterface implements sql.JSONWrapper.
func (text StoredJSON) ToInterface(context.Context) (document any, err error) {
	decoder := json.NewDecoder(strings.NewReader(string(text)))
	decoder.UseNumber()
	err = decoder.Decode(&document)
	return convertJSONNumbers(document), err
}

// convertJSONNumbers keeps a number as a decimal if a DOUBLE might round it.
func convertJSONNumbers(document any) any {
	const maxExactFloatDigits = 15
	switch document := document.(type) {
	case map[string]any:
		for name, member := range document {
			document[name] = convertJSONNumbers(member)
		}
	case []any:
		for index, element := range document {
			document[index] = convertJSONNumbers(element)
		}
	case json.Number:
		if exact, err := table.ParseDecimal(string(document)); err == nil && len(document) > maxExactFloatDigits {
			return BoxValue(exact)
		}
		number, _ := document.Float64() // An exponent beyond DOUBLE gives an infinity.
		return number
	}
	return document
}

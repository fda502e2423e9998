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

// ToInterface implements sql.JSONWrapper. It keeps a number exact if a DOUBLE might round it.
func (text StoredJSON) ToInterface(context.Context) (any, error) {
	const maxExactFloatDigits = 15
	return text.Decode(maxExactFloatDigits)
}

// Decode converts numbers of at most maxFloatLength characters, and those with an exponent, to DOUBLE. The others keep their digits.
func (text StoredJSON) Decode(maxFloatLength int) (document any, err error) {
	decoder := json.NewDecoder(strings.NewReader(string(text)))
	decoder.UseNumber()
	err = decoder.Decode(&document)
	return convertJSONNumbers(document, maxFloatLength), err
}

func convertJSONNumbers(document any, maxFloatLength int) any {
	switch document := document.(type) {
	case map[string]any:
		for name, member := range document {
			document[name] = convertJSONNumbers(member, maxFloatLength)
		}
	case []any:
		for index, element := range document {
			document[index] = convertJSONNumbers(element, maxFloatLength)
		}
	case json.Number:
		if integer, err := document.Int64(); err == nil && len(document) > maxFloatLength {
			return integer
		} else if exact, err := table.ParseDecimal(string(document)); err == nil && len(document) > maxFloatLength {
			return BoxValue(exact)
		}
		number, _ := document.Float64() // An exponent beyond DOUBLE gives an infinity.
		return number
	}
	return document
}

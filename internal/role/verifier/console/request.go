package console

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// apiRequest holds the URL parameters and the grant of an authenticated request.
type apiRequest struct {
	url.Values
	grant          httpapi.Grant
	responseHeader http.Header
	// openRow replaces the sealed values of a decoded row that the token may see.
	openRow func(*table.Schema, []table.Value) error
}

// allowsTable reports whether schema is not nil and the grant covers its name.
func (request apiRequest) allowsTable(schema *table.Schema) bool {
	return schema != nil && request.grant.AllowsTable(schema.Database, schema.Name)
}

// allowsDefinitions reports whether the grant covers every name in changeList.
func (request apiRequest) allowsDefinitions(changeList *history.Timeline) bool {
	return !slices.ContainsFunc(changeList.Definitions, func(definition *history.Definition) bool { return !request.allowsTable(definition.Schema) })
}

func (request apiRequest) allowsAllTables() bool { return len(request.grant.Tables) == 0 }

// parseNumber returns a positive parameter, or 0 if it is absent.
func (request apiRequest) parseNumber(name string) (uint64, error) {
	if !request.Has(name) {
		return 0, nil
	}
	number, err := strconv.ParseUint(request.Get(name), 10, 63)
	if err != nil || number == 0 {
		return 0, fmt.Errorf("%w: %s=%q, expected an integer from 1", audit.ErrInvalidQuery, name, request.Get(name))
	}
	return number, nil
}

func (request apiRequest) parseHex(name string) ([]byte, error) {
	content, err := hex.DecodeString(request.Get(name))
	if err != nil {
		return nil, fmt.Errorf("%w: %s=%q, expected hexadecimal digits", audit.ErrInvalidQuery, name, request.Get(name))
	}
	return content, nil
}

// parseStateQuery returns a query with only the height or time.
func (request apiRequest) parseStateQuery() (audit.Query, error) {
	height, err := request.parseNumber("height")
	if err != nil || !request.Has("time") {
		return audit.Query{Height: proof.Height(height)}, err
	}
	instant, err := time.Parse(time.RFC3339Nano, request.Get("time"))
	if err != nil || height != 0 {
		return audit.Query{}, fmt.Errorf("%w: time=%q, expected RFC 3339 with an offset, and no height", audit.ErrInvalidQuery, request.Get("time"))
	}
	return audit.Query{Time: new(proof.NewTimestamp(instant))}, nil
}

// parseTableQuery returns a query for a table that the grant covers.
func (request apiRequest) parseTableQuery() (audit.Query, error) {
	query, err := request.parseStateQuery()
	query.Table, query.Index, query.From, query.To = request.Get("table"), request.Get("index"), request.Values["from"], request.Values["to"]
	query.Grant, query.Disclose = request.grant, request.Has("disclose")
	return query, cmp.Or(err, audit.AuthorizeTable(request.grant, &query))
}

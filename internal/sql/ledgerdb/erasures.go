package ledgerdb

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

var erasureColumns = []table.Column{
	{Name: "number", Type: numberType}, {Name: "position", Type: numberType}, {Name: "height", Type: numberType}, {Name: "party", Type: NameType},
	{Name: "table_name", Type: NameType, Nullable: true}, {Name: "column_names", Type: TextType, Nullable: true}, {Name: "row_key", Type: TextType, Nullable: true},
}

// readErasures lists the requests in their order. One for a rule that has never existed has no names.
func (source source) readErasures(number int64) (page, error) {
	const pageSize = 64
	requestCount := int64(source.snapshot.VersionCount(catalog.ErasureRequestsID))
	if number > requestCount {
		return getFuturePage(requestCount), nil
	}
	found := page{first: (number-1)/pageSize*pageSize + 1}
	found.last = min(found.first+pageSize-1, requestCount)
	partyNames := source.Ledger().Membership().ListPartyNames()
	for version, err := range source.Store().ReadVersions(catalog.ErasureRequestsID, proof.VersionIndex(found.first-1), proof.VersionIndex(found.last)) {
		if err != nil {
			return page{}, err
		}
		request, err := catalog.DecodeErasureRequest(version.Row)
		if err != nil {
			return page{}, err
		}
		schema, err := source.erasures.FindSchema(source.snapshot.WithContext(source.cancel), request.Rule)
		if err != nil {
			return page{}, err
		}
		row := record{int64(version.Index) + 1, int64(request.Position), int64(version.Height), partyNames.GetName(request.Party), nil, nil, nil}
		if schema != nil {
			key := keytext.Finder{Store: source.Store(), Snapshot: source.snapshot}.FindPrimaryKey(schema, request.Key)
			row[4], row[5], row[6] = schema.QualifiedName(), strings.Join(schema.ListRuleColumnNames(request.Rule), ", "), key.String()
		}
		found.rows = append(found.rows, row)
	}
	return found, nil
}

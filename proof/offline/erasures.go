package offline

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ErasureRequest is a party's request to erase the past values of Columns in the row with EncodedKey.
type ErasureRequest struct {
	Party      string         `json:"party"`
	Position   proof.Position `json:"position"`
	Height     proof.Height   `json:"height"`
	Time       string         `json:"time"`
	Columns    []string       `json:"columns"`
	EncodedKey string         `json:"encoded_key"`
}

// describeErasures sets ErasureRequests from the arguments of addPayloads, and returns a sentence for each.
func (report *Report) describeErasures() (sentences []string) {
	for _, index := range slices.Sorted(maps.Keys(report.erasureRequests)) {
		request := report.erasureRequests[index]
		key, columns := request.Schema.AppendPrimaryKey(nil, request.Row), request.Schema.ListRuleColumnNames(request.Rule)
		described := ErasureRequest{request.Party, request.Position, request.Height, request.Timestamp.String(), columns, hex.EncodeToString(key)}
		quoted := make([]string, len(columns))
		for index, name := range columns {
			quoted[index] = display.QuoteName(name)
		}
		report.ErasureRequests = append(report.ErasureRequests, described)
		sentences = append(sentences, fmt.Sprintf("ERASURE: at height %d (%s), %s requested to erase the past values of %s in the row%s. Nobody can disclose an erased value.",
			request.Height, described.Time, request.Party, strings.Join(quoted, ", "),
			describeRange(rowSelection{request.Schema, claim.KeyRange{Index: table.PrimaryIndex, From: key, To: key}, []claim.Row{{Values: request.Row}}})))
	}
	return sentences
}

package dishonest

import (
	"context"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ListFalseErasureRequests returns bodies that no honest origin of a party without the right to erase would submit for the
// key of a rule. victim is a current party that has the right.
func ListFalseErasureRequests(rule table.RuleID, key []byte, victim proof.PartyID) (bodies []*txbody.Body) {
	own := txbody.RequestErasure{Rule: rule, Key: key}
	for _, commands := range [][]txbody.Command{
		{own},
		{own, own},
		{txbody.RequestErasure{Rule: rule, Key: key, RemovedParty: victim}},
		{txbody.RequestErasure{Rule: rule, Key: key, RemovedParty: 1 << 20}},
		{own, txbody.RequestErasure{Rule: rule, Key: key, RemovedParty: victim}},
		{own, txbody.FenceIdempotencyKey{Key: []byte("key")}},
		{txbody.RequestErasure{Rule: table.RuleID{Position: 1 << 60, Index: 1 << 30}, Key: key}},
		{txbody.RequestErasure{Rule: rule}},
		{txbody.RequestErasure{Rule: rule, Key: key[:len(key)-1]}},
		{txbody.RequestErasure{Rule: rule, Key: make([]byte, table.MaxKeyLength)}},
		{txbody.RequestErasure{Rule: rule, Key: make([]byte, table.MaxKeyLength+1)}},
	} {
		bodies = append(bodies, &txbody.Body{Commands: commands})
	}
	return bodies
}

// ReportFalseErasures tells a log node, as the verifier of endpoint, that payloads are erased.
func ReportFalseErasures(ctx context.Context, endpoint *transport.Endpoint, logNode proof.Node, references []payload.Reference) error {
	return endpoint.Call(ctx, logNode, payloadsync.ErasureService, func(_ context.Context, conn *transport.Conn) error {
		if err := conn.Send(1, payloadsync.EncodeRequest(references)); err != nil {
			return err
		}
		_, _, err := conn.Receive(0)
		return err
	})
}

package demo

import (
	"context"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

const deliveryFileName = "delivery.json"

// eraseDriver returns once every party node has deleted the driver's details.
func (scenario *scenario) eraseDriver(ctx context.Context) error {
	const erase = "ERASE HISTORY (driver) FROM deliveries WHERE shipment_id = 1"
	scenario.printParagraph("%s delivers. Its driver then asks for the personal details to be erased:", supplier)
	fmt.Fprintln(scenario.output)
	err := scenario.runActions(ctx,
		action{supplier, "ships, and names its driver", `BEGIN;
			INSERT INTO shipments VALUES (1, 1, 100, NOW(), '');
			INSERT INTO deliveries VALUES (1, CURRENT_PARTY(), '` + buyer + `', 'A. Driver', '555-0100');
			COMMIT`},
		action{supplier, "overwrites the driver's details", "UPDATE deliveries SET driver = NULL, phone = NULL WHERE shipment_id = 1"})
	if err == nil {
		err = scenario.runForbiddenActions(ctx, policyViolation, "refused by the table's rules", action{competitor, "erases them from the history", erase})
	}
	if err == nil {
		err = scenario.runActions(ctx, action{supplier, "erases them from the history", erase})
	}
	if err == nil {
		err = scenario.runForbiddenActions(ctx, unreadableValue, "refused: they are erased", action{buyer, "reads them from the history", "SELECT phone FROM LEDGER_HISTORY('deliveries', 1)"})
	}
	for _, member := range scenario.network.Nodes {
		if err == nil && member.Role != proof.RoleLog {
			err = member.WaitForStatus(ctx, func(status httpapi.Status) bool { return status.ErasureHeight >= scenario.lastReceipt.Height })
		}
	}
	if err == nil {
		scenario.printParagraph("Every replica node and verifier reports that it has deleted the encrypted details.")
	}
	return err
}

func (scenario *scenario) printErasures(report *offline.Report) {
	scenario.printParagraph("Why can nobody name the driver?")
	for _, request := range report.ErasureRequests {
		scenario.printText("  Proven: %s requested the erasure at %s.", request.Party, request.Time)
	}
}

package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/examples/trade"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	buyer, supplier, competitor      = "party1", "party2", "party3"
	receiptFileName                  = "receipt.json"
	policyViolation, unreadableValue = 1142, 1143
)

// action is SQL that one party runs.
type action struct{ party, description, script string }

func (scenario *scenario) recordTrade(ctx context.Context) error {
	scenario.printHeading("2. A trade, in ordinary SQL")
	err := scenario.runActions(ctx,
		action{buyer, "creates the tables", trade.Schema},
		action{supplier, "lists birch at 41.50", "INSERT INTO prices VALUES (7, 'birch', 41.50, 900)"},
		action{buyer, "asks for 100 units (ask 4711)",
			formatAccount(1) + "INSERT INTO asks VALUES (4711, CURRENT_PARTY(), 1, 7, 100, 45.00, 'open', NOW(), '', NOW() + INTERVAL 1 DAY)"},
		action{supplier, "offers 41.50", formatAccount(2) + "INSERT INTO offers VALUES (1, CURRENT_PARTY(), 4711, 2, 41.50, NOW(), '', 'party1')"},
		action{competitor, "offers 43.00", formatAccount(3) + "INSERT INTO offers VALUES (2, CURRENT_PARTY(), 4711, 3, 43.00, NOW(), '', 'party1')"},
		action{buyer, "proposes a contract to " + supplier, `BEGIN;
			INSERT INTO contracts VALUES (1, 4711, 1, 1, 2, 100, 4150.00, 'proposed', NOW(), '', CURRENT_PARTY(), '` + supplier + `');
			UPDATE asks SET status = 'contracted' WHERE id = 4711;
			COMMIT`},
		action{supplier, "signs the contract", "UPDATE contracts SET status = 'signed' WHERE id = 1"})
	if err != nil {
		return err
	}
	scenario.contractReceipt = scenario.lastReceipt
	content, err := json.Marshal(scenario.contractReceipt)
	if err == nil {
		err = scenario.saveFile(receiptFileName, content)
	}
	if err != nil {
		return err
	}
	report, err := scenario.verifyFile(ctx, receiptFileName)
	if err != nil {
		return err
	}
	scenario.printParagraph("%s keeps a signed receipt: the contract is transaction %d, %s at %s. Afterwards:", buyer, report.Position, report.Outcome, report.Time)
	fmt.Fprintln(scenario.output)
	if err := scenario.runActions(ctx, action{supplier, "raises its list price to 48.00", "UPDATE prices SET unit_price = 48.00 WHERE id = 7"}); err != nil {
		return err
	}
	err = scenario.runForbiddenActions(ctx, unreadableValue, "refused: it is confidential",
		action{competitor, "reads its rival's offer", "SELECT unit_price FROM offers WHERE id = 1"})
	if err != nil {
		return err
	}
	return scenario.runForbiddenActions(ctx, policyViolation, "refused by the table's rules",
		action{competitor, "lowers its old offer to 39.00", "UPDATE offers SET unit_price = 39.00 WHERE id = 2"},
		action{supplier, "credits itself 5,000,000", "UPDATE accounts SET balance = balance + 5000000 WHERE id = 2"})
}

// formatAccount returns the statement with which a party opens its account.
func formatAccount(id int) string {
	return fmt.Sprintf("INSERT INTO accounts (id, party, name) VALUES (%d, CURRENT_PARTY(), 'clearing');", id)
}

// runForbiddenActions fails unless each action gets the error expectedNumber, which explanation describes.
func (scenario *scenario) runForbiddenActions(ctx context.Context, expectedNumber uint16, explanation string, actions ...action) error {
	for _, action := range actions {
		if err := scenario.commitScript(ctx, action.party, action.script); sqlclient.GetErrorNumber(err) != expectedNumber {
			return errors.Join(fmt.Errorf("%s %s: expected error %d", action.party, action.description, expectedNumber), err)
		}
		fmt.Fprintf(scenario.output, "     %s %-34s %s\n", action.party, action.description, explanation)
	}
	return nil
}

func (scenario *scenario) runActions(ctx context.Context, actions ...action) error {
	for _, action := range actions {
		if err := scenario.commitScript(ctx, action.party, action.script); err != nil {
			return fmt.Errorf("%s %s: %w", action.party, action.description, err)
		}
		receipt := scenario.lastReceipt
		fmt.Fprintf(scenario.output, "     %s %-34s %s at ledger height %d\n", action.party, action.description, receipt.Outcome, receipt.Height)
	}
	return nil
}

// commitScript runs script on party's replica, once that has applied lastReceipt, and updates lastReceipt.
func (scenario *scenario) commitScript(ctx context.Context, party, script string) error {
	replica, err := scenario.network.FindNode(party + "-replica1")
	if previous := scenario.lastReceipt; err == nil && previous != nil {
		err = replica.WaitForStatus(ctx, func(status httpapi.Status) bool { return status.Height >= previous.Height })
	}
	if err != nil {
		return err
	}
	conn, err := sqlclient.Dial(ctx, replica.DSN, sqlclient.Options{Timeout: runTimeout})
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, statement := range sqlclient.SplitScript(script) {
		if _, err := conn.Exec(statement); err != nil {
			return err
		}
	}
	content, err := conn.QueryText("SELECT LAST_RECEIPT()")
	if err == nil {
		scenario.lastReceipt, err = proof.ParseDocument[proof.Receipt]([]byte(content))
	}
	return err
}

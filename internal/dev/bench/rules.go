package bench

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// tradeRule is a rule across rows that Options.UseProduction adds to the policy of a table.
type tradeRule struct {
	table, clause string
	// violation is a transaction that breaks only this rule.
	violation []string
}

const (
	insertAsk      = "INSERT INTO bench_asks (id, party, buyer_id, product_id, quantity, price_limit, status, created_at, details, reference, deadline) VALUES "
	insertOpenAsks = insertAsk + "(-1, CURRENT_PARTY(), 1, 1, 1, 1, 'open', NOW(), '', '-1', DEFAULT), (-2, CURRENT_PARTY(), 1, 1, 1, 1, 'open', NOW(), '', '-2', DEFAULT)"
	insertOffer    = "INSERT INTO bench_offers (id, party, ask_id, seller_id, unit_price, created_at, details, reference) VALUES (-1, CURRENT_PARTY(), -1, 2, 1, NOW(), '', '-1')"
	insertContract = "INSERT INTO bench_contracts (id, ask_id, offer_id, buyer_id, seller_id, quantity, amount, status, created_at, details, reference, buyer_party) VALUES "
)

var tradeRules = []tradeRule{
	{"offers", "INSERT CHECK (LEDGER_TIME() < (SELECT deadline FROM bench_asks WHERE id = NEW.ask_id))", []string{
		insertAsk + "(-1, CURRENT_PARTY(), 1, 1, 1, 1, 'open', NOW(), '', '-1', '2022-01-01')", insertOffer,
	}},
	{"contracts", "INSERT CHECK (NEW.ask_id = (SELECT ask_id FROM bench_offers WHERE id = NEW.offer_id))", []string{
		insertOpenAsks, insertOffer, insertContract + "(-1, -2, -1, 1, 2, 1, 1, 'signed', NOW(), '', '-1', CURRENT_PARTY())",
	}},
	{"shipments", `INSERT CHECK (NEW.quantity > 0 AND (SELECT SUM(quantity) FROM bench_shipments WHERE contract_id = NEW.contract_id)
		<= (SELECT quantity FROM bench_contracts WHERE id = NEW.contract_id))`, []string{
		insertOpenAsks, insertOffer, insertContract + "(-1, -1, -1, 1, 2, 1, 1, 'signed', NOW(), '', '-1', CURRENT_PARTY())",
		"INSERT INTO bench_shipments (id, contract_id, quantity, created_at, details, reference) VALUES (-1, -1, 1, NOW(), '', '-1'), (-2, -1, 1, NOW(), '', '-2')",
	}},
	{"accounts", "TRANSACTION CHECK (SUM(NEW.balance) = SUM(OLD.balance))", []string{"UPDATE bench_accounts SET balance = balance + 1 WHERE id = 1"}},
}

// addAccountRule must follow the insertion of the initial balances, which have no matching debit.
func addAccountRule(conn *sqlclient.Conn) error {
	rule := tradeRules[len(tradeRules)-1]
	return executeStatements(conn, []string{
		fmt.Sprintf("ALTER TABLE %s%s SET POLICY (%s, %s, %s)", tablePrefix, rule.table, tableConstraints[rule.table].policy, rule.clause, alterByOwner),
	})
}

func executeStatements(conn *sqlclient.Conn, statements []string) error {
	for _, statement := range statements {
		if _, err := conn.Exec(statement); err != nil {
			return fmt.Errorf("%.80s: %w", statement, err)
		}
	}
	return nil
}

// checkRulesRefuseViolations commits each violation, because only replay evaluates a rule across rows.
func checkRulesRefuseViolations(conn *sqlclient.Conn) error {
	for _, rule := range tradeRules {
		if err := executeStatements(conn, slices.Concat([]string{"BEGIN"}, rule.violation)); err != nil {
			return err
		}
		_, err := conn.Exec("COMMIT")
		if actual := fmt.Sprint(err); sqlclient.GetErrorNumber(err) != policyViolationNumber || !strings.Contains(actual, tablePrefix+rule.table) {
			return fmt.Errorf("violation of the rule of %s%s: expected error number %d, actual %s", tablePrefix, rule.table, policyViolationNumber, actual)
		}
	}
	return nil
}

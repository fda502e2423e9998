package bench

import (
	"context"
	"crypto/rand"
	"database/sql/driver"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/proof"
)

const missingParentNumber, policyViolationNumber = 1452, 1142

//go:embed trade_schema.sql
var tradeSchema string

// alterByOwner lets a later run drop a table.
const alterByOwner = "ALTER BY OWNER"

// referenceClause gives a large table the number of the document that a row records.
const referenceClause = ", reference VARCHAR(32) NOT NULL, UNIQUE KEY by_reference (reference)"

// tableConstraints holds what Options.UseConstraints adds to each table of the trade schema. Unlike the example's
// policies, these let any party take the next step of a trade, as the workload does.
var tableConstraints = map[string]struct{ clauses, policy string }{
	"accounts": {"", "UPDATE CHECK (NEW.party = OLD.party AND NEW.name = OLD.name), DELETE BY NONE"},
	"prices":   {"", "UPDATE CHECK (NEW.product = OLD.product AND NEW.quantity >= 0), DELETE BY NONE"},
	"asks": {
		referenceClause + formatForeignKey("buyer_id", "accounts") + formatForeignKey("product_id", "prices"),
		`INSERT CHECK (NEW.party = CURRENT_PARTY()), DELETE BY NONE,
		UPDATE CHECK (NEW.party = OLD.party AND NEW.quantity = OLD.quantity AND OLD.status = 'open' AND NEW.status = 'contracted')`,
	},
	"offers": {referenceClause + formatForeignKey("ask_id", "asks") + formatForeignKey("seller_id", "accounts"), "OWNER COLUMN party"},
	"contracts": {
		referenceClause + formatForeignKey("ask_id", "asks") + formatForeignKey("offer_id", "offers") +
			formatForeignKey("buyer_id", "accounts") + formatForeignKey("seller_id", "accounts"),
		`DELETE BY NONE, UPDATE CHECK (NEW.quantity = OLD.quantity AND NEW.amount = OLD.amount
		AND (OLD.status = 'signed' AND NEW.status = 'shipped' OR OLD.status = 'shipped' AND NEW.status = 'settled'))`,
	},
	"shipments":       {referenceClause + formatForeignKey("contract_id", "contracts"), "APPEND ONLY"},
	"shipment_events": {referenceClause + formatForeignKey("shipment_id", "shipments"), "APPEND ONLY"},
}

func formatForeignKey(column, parent string) string {
	return fmt.Sprintf(", FOREIGN KEY (%s) REFERENCES %s%s (id)", column, tablePrefix, parent)
}

// listTradeDefinitions returns each table's text after CREATE TABLE, parents first.
func listTradeDefinitions(useConstraints bool) (definitions []string) {
	for _, statement := range sqlclient.SplitScript(tradeSchema) {
		definition := strings.TrimSuffix(strings.TrimPrefix(statement, "CREATE TABLE "), ")")
		name, _, _ := strings.Cut(definition, " ")
		suffix := ")"
		if added := tableConstraints[name]; useConstraints {
			suffix = added.clauses + ") /*!99999 POLICY (" + added.policy + ", " + alterByOwner + ") */"
		}
		definitions = append(definitions, tablePrefix+definition+suffix)
	}
	return definitions
}

// keyedCommit is a transaction that committed under an idempotency key.
type keyedCommit struct {
	PartyIndex int
	Key        string
	Position   proof.Position
}

// generateIdempotencyKey returns a key like those of the Go client, or "" if the run uses none.
func (b *Benchmark) generateIdempotencyKey() string {
	if !b.options.UseConstraints || !b.target.isVinterDB {
		return ""
	}
	var entropy [12]byte
	rand.Read(entropy[:])
	return proof.GenerateExpiringKey(proof.NewTimestamp(time.Now()), entropy)
}

// checkConstraints shows that the constraints and idempotency keys were in force during the run.
func (b *Benchmark) checkConstraints(ctx context.Context, dsns []string) (checks Checks) {
	dsns = b.listPartyDSNs(dsns)
	err := b.runQueryTasks(ctx, "idempotency keys", dsns, len(dsns), func(index int, conn *sqlclient.Conn) error {
		return errors.Join(b.checkViolationsAreRefused(conn), b.model.checkKeyedCommits(conn, b.target.findPartyIndex(dsns[index])))
	})
	checks.addResult("constraints", err, "violations are refused; %d sampled idempotency keys have their commit's position", len(b.model.keyedCommits))
	if b.options.UseProduction {
		err := b.runQueryTasks(ctx, "rules", dsns, len(dsns), func(_ int, conn *sqlclient.Conn) error { return checkRulesRefuseViolations(conn) })
		checks.addResult("rules", err, "each of %d rules refuses a violation by each party", len(tradeRules))
	}
	return checks
}

func (b *Benchmark) checkViolationsAreRefused(conn *sqlclient.Conn) error {
	const duplicateKey = 1062
	party := ""
	if b.target.isVinterDB {
		var err error
		if party, err = conn.QueryText("SELECT CURRENT_PARTY()"); err != nil {
			return err
		}
	}
	buildAsk := func(id int64, party string, buyerID int64) []driver.Value {
		return []driver.Value{id, int64(1), party, buyerID, int64(1), "1.00", "2027-01-01", "violation", "", statusOpen}
	}
	violations := map[uint16][]driver.Value{
		duplicateKey:        slices.Concat(buildAsk(-1, party, 1), buildAsk(-2, party, 1)),
		missingParentNumber: buildAsk(-1, party, -1),
	}
	if b.target.isVinterDB {
		violations[policyViolationNumber] = buildAsk(-1, "not "+party, 1)
	}
	for expected, values := range violations {
		if _, err := conn.Exec("BEGIN"); err != nil {
			return err
		}
		actual := sqlclient.GetErrorNumber(insertRows(conn, b.distributions.tables[asks].describeRows(values)))
		if _, err := conn.Exec("ROLLBACK"); err != nil {
			return err
		}
		if actual != expected {
			return fmt.Errorf("insert of the asks %v: expected error number %d, actual %d", values, expected, actual)
		}
	}
	return nil
}

func (m *model) checkKeyedCommits(conn *sqlclient.Conn, partyIndex int) error {
	for _, commit := range m.keyedCommits {
		if commit.PartyIndex != partyIndex {
			continue
		}
		outcome, err := conn.QueryText("SELECT LEDGER_OUTCOME(?)", commit.Key)
		if err != nil {
			return err
		}
		if string(findReceiptField([]byte(outcome), `"position":`)) != strconv.FormatUint(uint64(commit.Position), 10) {
			return fmt.Errorf("idempotency key=%q: expected position=%d, actual %.200s", commit.Key, commit.Position, outcome)
		}
	}
	return nil
}

// sampleKeyedCommits returns the last keyed commit of a few clients that have stopped.
func sampleKeyedCommits(clients []*client) (commits []keyedCommit) {
	const sampleSize = 16
	for index := 0; index < len(clients); index += len(clients)/sampleSize + 1 {
		if commit := clients[index].lastCommit; commit.Key != "" && commit.Position != 0 {
			commits = append(commits, commit)
		}
	}
	return commits
}

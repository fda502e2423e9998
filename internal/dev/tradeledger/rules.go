package tradeledger

import (
	"context"
	"errors"
	"slices"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/policycheck"
	"github.com/vinterhall/vinterdb/proof/table"
)

// contractQuantity is so large that every shipment fits, because the generator does not track a contract's shipments.
const contractQuantity = 1e9

var askDeadline = time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC)

// rules are those of `vinterdb bench --production`, except that the initial balances pass.
var rules = map[table.ID]string{
	Accounts:  "SUM(NEW.balance) = SUM(OLD.balance) OR COUNT(OLD.id) = 0",
	Offers:    "LEDGER_TIME() < (SELECT deadline FROM asks WHERE id = NEW.ask_id)",
	Contracts: "NEW.ask_id = (SELECT ask_id FROM offers WHERE id = NEW.offer_id)",
	Shipments: "NEW.quantity > 0 AND (SELECT SUM(quantity) FROM shipments WHERE contract_id = NEW.contract_id) <= (SELECT quantity FROM contracts WHERE id = NEW.contract_id)",
}

// AddRules adds four rules across rows to a ledger with constraints. It must precede the first batch.
func (generator *Generator) AddRules() error {
	if !generator.hasConstraints {
		return errors.New("rules require constraints")
	}
	generator.hasRules = true
	for number := range generator.tables {
		schema := generator.tables[number].schema.Clone()
		if schema.ID == Asks {
			schema.AddColumn(table.Column{Name: "deadline", Type: table.Type{Kind: table.TypeDatetime}})
		}
		generator.tables[number].schema = schema
		if err := schema.Finalize(); err != nil {
			return err
		} else if condition, hasRule := rules[schema.ID]; hasRule {
			if err := generator.setRule(schema, condition); err != nil {
				return err
			}
		}
	}
	return nil
}

func (generator *Generator) setRule(schema *table.Schema, condition string) error {
	tree, err := parse.ParseExpression(condition)
	if err != nil {
		return err
	}
	environment := policycheck.Environment{Cancel: context.Background(), Schema: schema, TimeZone: time.UTC}
	environment.FindSource = func(name ast.TableName) (table.PolicySource, *table.Schema, error) {
		source := generator.tables[slices.IndexFunc(generator.tables[:], func(other tableState) bool { return other.schema.Name == name.Name.String() })].schema
		if source == schema {
			return table.PolicySource{}, schema, nil
		}
		return table.PolicySource{Database: source.Database, Table: source.Name}, source, nil
	}
	if schema.ID == Accounts {
		schema.Policy.Transaction.Expression, err = policycheck.Compile(environment, policy.TransactionCheck, tree)
	} else {
		check := &schema.Policy.Checks[table.WriteInsert]
		check.Expression, err = policycheck.Compile(environment, policy.InsertCheck, tree)
		check.IsPrinted = true
	}
	if err != nil {
		return err
	}
	return schema.Finalize()
}

// drawContractAsk returns the ask that a new contract names. Under the rules it needs an offer, and only those of the
// loaded asks are known.
func (generator *Generator) drawContractAsk(acceptedAsk int64) int64 {
	if !generator.hasRules {
		return acceptedAsk
	}
	return generator.random.Int64N(min(generator.tradeCount, poolCapacity))
}

package bench

import (
	"context"
	"database/sql/driver"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// With Options.UseProduction a party reads only the offers and contracts of which it is a reader. It continues the trades that its
// own clients have started, and draws loaded trades from those that it loaded or that name it as their second reader.

const unreadableValueNumber = 1143

// confidentialTable describes the confidential columns of offers or contracts.
type confidentialTable struct {
	table tableID
	// value is confidential together with details. writer and reader hold the names of its two readers.
	value, writer, reader string
}

var confidentialTables = []confidentialTable{
	{offers, "unit_price", "party", "buyer_party"},
	{contracts, "amount", "buyer_party", "seller_party"},
}

// productionEdits are the replacements in a table's definition with constraints. A confidential column can be in no index.
var productionEdits = map[string][]string{
	"asks":      {"KEY by_product", "deadline DATETIME NOT NULL DEFAULT '2100-01-01', KEY by_product"}, // The workload also makes offers for loaded asks.
	"offers":    {"KEY by_ask (ask_id, unit_price)", "buyer_party VARCHAR(64), KEY by_ask (ask_id)"},
	"contracts": {"NEW.amount = OLD.amount", "(NEW.amount, NEW.buyer_party, NEW.seller_party) <=> (OLD.amount, OLD.buyer_party, OLD.seller_party)"},
}

// listProductionDefinitions is listTradeDefinitions for Options.UseProduction, without the rule of the accounts.
func listProductionDefinitions(parties []party) []string {
	definitions := listTradeDefinitions(true)
	for index, definition := range definitions {
		name, _, _ := strings.Cut(strings.TrimPrefix(definition, tablePrefix), " ")
		var rules []string
		if position := slices.IndexFunc(tradeRules, func(rule tradeRule) bool { return rule.table == name }); position >= 0 && name != "accounts" {
			rules = append(rules, tradeRules[position].clause)
		}
		if position := slices.IndexFunc(confidentialTables, func(c confidentialTable) bool { return tableDefinitions[c.table].name == tablePrefix+name }); position >= 0 {
			rules = append(rules, confidentialTables[position].formatRules(parties))
		} else {
			rules = append(rules, alterByOwner)
		}
		definitions[index] = strings.NewReplacer(append(slices.Clip(productionEdits[name]), alterByOwner, strings.Join(rules, ", "))...).Replace(definition)
	}
	return definitions
}

// formatRules lets the first two parties drop the table. Its owner alone may do so only if no other party can write to it.
func (c confidentialTable) formatRules(parties []party) string {
	alteration := "INSERT BY OWNER, UPDATE BY OWNER, " + alterByOwner
	if len(parties) > 1 {
		alteration = fmt.Sprintf("ALTER BY ALL OF ('%s', '%s')", parties[0].name, parties[1].name)
	}
	return fmt.Sprintf("SELECT (%s, details) BY (%s, %s), %s", c.value, c.writer, c.reader, alteration)
}

// readerDistribution draws the second reader of a row.
type readerDistribution struct {
	names []driver.Value
	// ranks has one element for each of a writer's other parties. The busiest party has the first rank.
	ranks zipfDistribution
}

func newReaderDistribution(parties []party) *readerDistribution {
	d := &readerDistribution{ranks: newZipfDistribution(len(parties) - 1)}
	for _, party := range parties {
		d.names = append(d.names, party.name)
	}
	return d
}

// selectReader maps fraction, which is uniform in [0, 1), to the index of a party other than writer. It returns -1 if there is none.
func (d *readerDistribution) selectReader(writer int, fraction float64) int {
	if len(d.ranks) == 0 {
		return -1
	}
	rank, _ := slices.BinarySearch(d.ranks, fraction*d.ranks[len(d.ranks)-1])
	if rank >= writer {
		return rank + 1
	}
	return rank
}

// getName returns nil, which is NULL, for the index -1.
func (d *readerDistribution) getName(index int) driver.Value {
	if index < 0 {
		return nil
	}
	return d.names[index]
}

// getGroupReaders returns the party that loads a group, and the second reader of its contracts and accepted offers.
// They do not depend on the seed, so that a later run can reuse the rows.
func (d *readerDistribution) getGroupReaders(group int64) (writer, reader int) {
	writer = int(group / groupsPerTransaction % int64(len(d.names)))
	return writer, d.selectReader(writer, float64(mixHash(mixHash(0, uint64(group)), 0)>>11)/(1<<53))
}

// drawReader returns the second reader of a new row, or nil without Options.UseProduction.
func (g *generator) drawReader() driver.Value {
	if g.readers == nil {
		return nil
	}
	return g.readers.getName(g.readers.selectReader(g.partyIndex, g.random.Float64()))
}

// listLoadedReaders returns the second readers of a loaded trade's losing offer and of its other rows. The losing offers name
// all other parties in turn, so that the run starts with every reader set, as a network in production has them.
func (g *generator) listLoadedReaders(trade int64) (ofLosingOffer, ofContract driver.Value) {
	if g.readers == nil || len(g.readers.ranks) == 0 {
		return nil, nil
	}
	writer, reader := g.readers.getGroupReaders(trade / tradesPerGroup)
	return g.readers.names[(writer+1+int(trade%int64(len(g.readers.ranks))))%len(g.readers.names)], g.readers.names[reader]
}

// canReadGroup reports whether the party is a reader of the contracts and accepted offers of a loaded group.
func (g *generator) canReadGroup(group int64) bool {
	if g.readers == nil {
		return true
	}
	writer, reader := g.readers.getGroupReaders(group)
	return g.partyIndex == writer || g.partyIndex == reader
}

// listPartyDSNs returns one of dsns for each party that has any.
func (b *Benchmark) listPartyDSNs(dsns []string) []string {
	return slices.CompactFunc(slices.Clone(dsns), func(left, right string) bool { return b.target.findPartyIndex(left) == b.target.findPartyIndex(right) })
}

// summarizeConfidentialRows reads each offer and contract at the party that selectColumn names in it.
func (b *Benchmark) summarizeConfidentialRows(ctx context.Context, dsns []string, actual *content, selectColumn func(confidentialTable) string) error {
	var mutex sync.Mutex
	dsns = b.listPartyDSNs(dsns)
	return b.runQueryTasks(ctx, "confidential rows", dsns, len(confidentialTables)*len(dsns), func(index int, conn *sqlclient.Conn) error {
		confidential := confidentialTables[index/len(dsns)]
		summary, goods, err := b.summarizeRows(conn, confidential.table, b.distributions.tables[confidential.table].name+" WHERE "+selectColumn(confidential)+" = CURRENT_PARTY()")
		mutex.Lock()
		defer mutex.Unlock()
		actual.addRows(confidential.table, summary, goods)
		return err
	})
}

// checkConfidentiality shows that the second reader of each row reads the acknowledged values, and that no third party can.
func (b *Benchmark) checkConfidentiality(ctx context.Context, dsns []string) (checks Checks) {
	actual, refusedCount := newContent(), 0
	err := b.summarizeConfidentialRows(ctx, dsns, &actual, func(c confidentialTable) string { return fmt.Sprintf("COALESCE(%s, %s)", c.reader, c.writer) })
	for _, confidential := range confidentialTables {
		if expected := b.model.expected.tables[confidential.table]; err == nil && actual.tables[confidential.table] != expected {
			err = fmt.Errorf("%s at the second readers: expected %v, actual %v", tableDefinitions[confidential.table].name, expected, actual.tables[confidential.table])
		}
	}
	if dsns = b.listPartyDSNs(dsns); err == nil {
		var mutex sync.Mutex
		err = b.runQueryTasks(ctx, "other parties' rows", dsns, len(confidentialTables)*len(dsns), func(index int, conn *sqlclient.Conn) error {
			count, err := confidentialTables[index/len(dsns)].checkThirdParty(conn)
			mutex.Lock()
			defer mutex.Unlock()
			refusedCount += count
			return err
		})
	}
	checks.addResult("confidentiality", err, "both readers read each offer and contract; %d pairs of such a row and a third party are unreadable", refusedCount)
	return checks
}

// checkThirdParty returns the number of rows that do not name the party of conn. None may be readable.
func (c confidentialTable) checkThirdParty(conn *sqlclient.Conn) (rowCount int, _ error) {
	source := fmt.Sprintf("FROM %s WHERE %s <> CURRENT_PARTY() AND NOT %s <=> CURRENT_PARTY()", tableDefinitions[c.table].name, c.writer, c.reader)
	var readableCount int64
	query := fmt.Sprintf("SELECT COUNT(*), COUNT(NULLIF(IS_READABLE(%s) OR IS_READABLE(details), 0)) %s", c.value, source)
	if _, err := conn.Query(query, func(row *sqlclient.Row) { rowCount, readableCount = int(row.Int(0)), row.Int(1) }); err != nil {
		return 0, err
	} else if readableCount > 0 {
		return 0, fmt.Errorf("%s: expected no readable row, actual %d", query, readableCount)
	}
	for _, column := range []string{c.value, "details"} {
		query = fmt.Sprintf("SELECT %s %s ORDER BY id DESC LIMIT 1", column, source)
		if _, err := conn.QueryText(query); rowCount > 0 && sqlclient.GetErrorNumber(err) != unreadableValueNumber {
			return 0, fmt.Errorf("%s: expected error number %d, actual %s", query, unreadableValueNumber, fmt.Sprint(err))
		}
	}
	return rowCount, nil
}

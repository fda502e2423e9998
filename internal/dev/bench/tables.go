package bench

import (
	"database/sql/driver"
	"fmt"
	"math/bits"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// tablePrefix keeps the benchmark, which drops its tables, away from tables of the example schema.
const tablePrefix = "bench_"

// tableID names one of the tables into which the workload inserts.
type tableID int

const (
	asks tableID = iota
	offers
	contracts
	shipments
	shipmentEvents
	tableCount
)

const (
	statusOpen       = "open"
	statusContracted = "contracted"
	statusSigned     = "signed"
	statusShipped    = "shipped"
	statusSettled    = "settled"
)

// tableDefinition lists the inserted columns of a table: the key first, then the quantity if it has
// one, and last the status if it has one. Only the status changes after the insert.
type tableDefinition struct {
	name, columns          string
	hasQuantity, hasStatus bool
	insertOne              string
}

var tableDefinitions = [tableCount]tableDefinition{
	asks:           defineTable("asks", "id, quantity, party, buyer_id, product_id, price_limit, created_at, details, status"),
	offers:         defineTable("offers", "id, party, ask_id, seller_id, unit_price, created_at, details"),
	contracts:      defineTable("contracts", "id, quantity, ask_id, offer_id, buyer_id, seller_id, amount, created_at, details, status"),
	shipments:      defineTable("shipments", "id, quantity, contract_id, created_at, details"),
	shipmentEvents: defineTable("shipment_events", "id, shipment_id, kind, created_at, details"),
}

// listTables returns tableDefinitions with the columns that options add.
func listTables(options Options) [tableCount]tableDefinition {
	readerColumns := [tableCount]string{offers: "buyer_party, ", contracts: "buyer_party, seller_party, "}
	tables := tableDefinitions
	for table := 0; table < len(tables) && options.UseConstraints; table++ {
		columns := strings.Replace(tables[table].columns, "details", "reference, details", 1)
		if options.UseProduction {
			columns = strings.Replace(columns, "created_at", readerColumns[table]+"created_at", 1)
		}
		tables[table] = defineTable(strings.TrimPrefix(tables[table].name, tablePrefix), columns)
	}
	return tables
}

func defineTable(name, columns string) tableDefinition {
	definition := tableDefinition{
		name: tablePrefix + name, columns: columns,
		hasQuantity: strings.HasPrefix(columns, "id, quantity,"), hasStatus: strings.HasSuffix(columns, ", status"),
	}
	definition.insertOne = definition.describeRows(nil).formatInsert(1)
	return definition
}

func (d tableDefinition) describeRows(values []driver.Value) tableRows {
	return tableRows{d.name + " (" + d.columns + ")", strings.Count(d.columns, ",") + 1, values}
}

// hashRow hashes a row's immutable columns, equally for the arguments of an insert and for a query result.
func (d tableDefinition) hashRow(values []driver.Value) uint64 {
	if d.hasStatus {
		values = values[:len(values)-1]
	}
	return hashValues(values)
}

func hashValues(values []driver.Value) uint64 {
	var hash uint64
	for _, value := range values {
		var word uint64
		switch value := value.(type) {
		case int64:
			word = uint64(value)
		case uint64:
			word = value
		case string:
			word = xxhash.Sum64String(value)
		case []byte:
			word = xxhash.Sum64(value)
		}
		hash = mixHash(hash, word)
	}
	return hash
}

// mixHash is not linear, so that errors in two rows do not cancel out in a sum of hashes.
func mixHash(hash, word uint64) uint64 {
	high, low := bits.Mul64(hash^0xa0761d6478bd642f, word^0xe7037ed1a0b428db)
	return high ^ low
}

// rowSummary identifies a set of rows in constant space.
type rowSummary struct {
	rowCount int64
	hashSum  uint64
}

func (s *rowSummary) add(other rowSummary) {
	s.rowCount += other.rowCount
	s.hashSum += other.hashSum
}

func (s rowSummary) String() string {
	return fmt.Sprintf("%d rows with hash sum %016x", s.rowCount, s.hashSum)
}

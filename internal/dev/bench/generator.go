package bench

import (
	"database/sql/driver"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

const (
	zipfExponent       = 0.99
	uniformAccessShare = 0.05
	largeRowShare      = 0.05
	hotSetLifetime     = 5 * time.Second
	// textCorpusSize exceeds a batch or a storage block by far, so rows compress like text, not like copies.
	textCorpusSize = 4 << 20
)

var eventKinds = []string{"loaded", "departed", "arrived", "inspected", "cleared", "delivered"}

// zipfDistribution holds the cumulative weight of each rank. math/rand has no Zipf exponent below 1.
type zipfDistribution []float64

func newZipfDistribution(size int) zipfDistribution {
	distribution := make(zipfDistribution, size)
	var sum float64
	for rank := range distribution {
		sum += math.Pow(float64(rank+1), -zipfExponent)
		distribution[rank] = sum
	}
	return distribution
}

// distributions is the immutable input of all generators of a run.
type distributions struct {
	seed             uint64
	prices, accounts zipfDistribution
	textCorpus       string
	hasReferences    bool
	tables           [tableCount]tableDefinition
	parties          []party
	// readers is nil without Options.UseProduction.
	readers *readerDistribution
}

func newDistributions(options Options, parties []party) *distributions {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	words := make([][]byte, 4096)
	for index := range words {
		for range 3 + random.IntN(8) {
			words[index] = append(words[index], byte('a'+random.IntN(26)))
		}
		words[index] = append(words[index], ' ')
	}
	var corpus strings.Builder
	for corpus.Len() < textCorpusSize {
		corpus.Write(words[random.IntN(len(words))])
	}
	d := &distributions{
		seed: options.Seed, prices: newZipfDistribution(options.PriceCount), accounts: newZipfDistribution(options.AccountCount), textCorpus: corpus.String(),
		hasReferences: options.UseConstraints, tables: listTables(options), parties: parties,
	}
	if options.UseProduction {
		d.readers = newReaderDistribution(parties)
	}
	return d
}

// generator produces the keys and rows of one goroutine.
type generator struct {
	*distributions
	random     *rand.Rand
	party      driver.Value
	partyIndex int
	// unixTime selects the hot set. timestamp is its text form.
	unixTime  int64
	timestamp driver.Value
	// No two generators that insert rows share a stream, so it and referenceCount identify a row.
	stream, referenceCount uint64
}

func (d *distributions) newGenerator(stream uint64, partyIndex int) *generator {
	return &generator{distributions: d, random: rand.New(rand.NewPCG(mixHash(d.seed, stream), stream)), party: d.parties[partyIndex].name, partyIndex: partyIndex, stream: stream}
}

func (g *generator) setTime(now time.Time) {
	if now.Unix() != g.unixTime {
		g.unixTime, g.timestamp = now.Unix(), now.UTC().Format(time.DateTime)
	}
}

func (g *generator) drawBool(probability float64) bool { return g.random.Float64() < probability }

// drawSkewedID returns an ID from 1 to len(distribution). The mapping from ranks to IDs changes
// every hotSetLifetime, at the same moment for all generators.
func (g *generator) drawSkewedID(distribution zipfDistribution) int64 {
	const stride = 1_000_003 // a prime above every permitted size, so hot rows are not neighbors
	size := uint64(len(distribution))
	if g.drawBool(uniformAccessShare) {
		return 1 + int64(g.random.Uint64N(size))
	}
	rank, _ := slices.BinarySearch(distribution, g.random.Float64()*distribution[size-1])
	offset := mixHash(g.seed, uint64(g.unixTime)/uint64(hotSetLifetime/time.Second)) % size
	return 1 + int64((offset+uint64(rank)*stride)%size)
}

func (g *generator) drawDetails() string {
	length := 16 + g.random.IntN(48)
	if g.drawBool(largeRowShare) {
		length = 1000 + g.random.IntN(950)
	}
	start := g.random.IntN(len(g.textCorpus) - length)
	return g.textCorpus[start : start+length]
}

// appendDescription appends created_at, the reference if the tables have one, and details.
func (g *generator) appendDescription(values []driver.Value) []driver.Value {
	values = append(values, g.timestamp)
	if g.hasReferences {
		g.referenceCount++
		values = append(values, fmt.Sprintf("%013X-%08d", g.stream, g.referenceCount))
	}
	return append(values, g.drawDetails())
}

func (g *generator) drawPriceCents() int64 { return 100 + g.random.Int64N(1_000_000) }

// contractTerms are the values that an ask and an offer contribute to a contract.
type contractTerms struct {
	askID, offerID, buyerID, sellerID, quantity, priceCents int64
	// reader is the second reader of the offer or the contract, with Options.UseProduction.
	reader driver.Value
}

// appendAsk appends the column values of a new ask with the ID terms.askID, and fills in its terms.
func (g *generator) appendAsk(values []driver.Value, terms *contractTerms, status string) []driver.Value {
	terms.buyerID, terms.quantity = g.drawSkewedID(g.accounts), 1+g.random.Int64N(200)
	values = append(values, terms.askID, terms.quantity, g.party, terms.buyerID, g.drawSkewedID(g.prices), sqlclient.FormatCents(g.drawPriceCents()))
	return append(g.appendDescription(values), status)
}

// appendOffer appends the column values of a new offer with the ID terms.offerID, and fills in its terms.
func (g *generator) appendOffer(values []driver.Value, terms *contractTerms) []driver.Value {
	terms.sellerID, terms.priceCents = g.drawSkewedID(g.accounts), g.drawPriceCents()
	values = append(values, terms.offerID, g.party, terms.askID, terms.sellerID, sqlclient.FormatCents(terms.priceCents))
	if g.readers != nil {
		values = append(values, terms.reader)
	}
	return g.appendDescription(values)
}

func (g *generator) appendContract(values []driver.Value, id int64, terms contractTerms, status string) []driver.Value {
	values = append(values, id, terms.quantity, terms.askID, terms.offerID, terms.buyerID, terms.sellerID, sqlclient.FormatCents(terms.quantity*terms.priceCents))
	if g.readers != nil {
		values = append(values, g.party, terms.reader)
	}
	return append(g.appendDescription(values), status)
}

func (g *generator) appendShipment(values []driver.Value, id, contractID, quantity int64) []driver.Value {
	return g.appendDescription(append(values, id, quantity, contractID))
}

func (g *generator) appendShipmentEvent(values []driver.Value, shipmentID int64) []driver.Value {
	key := make([]byte, 16)
	binary.BigEndian.PutUint64(key, g.random.Uint64())
	binary.BigEndian.PutUint64(key[8:], g.random.Uint64())
	return g.appendDescription(append(values, key, shipmentID, eventKinds[g.random.IntN(len(eventKinds))]))
}

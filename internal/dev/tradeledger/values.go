package tradeledger

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	zipfExponent   = 0.99
	hotSetLifetime = 5 * time.Second
	largeRowShare  = 0.05
	// initialStock is so large that every guard holds, which the generator could not predict otherwise.
	initialStock = 1e15
)

// valueSource draws column values.
type valueSource struct {
	random *rand.Rand
	// text is random letters, which compress less than real text.
	text []byte
}

func newValueSource(random *rand.Rand) valueSource {
	const alphabet = "etaoinshrdlucm  "
	text := make([]byte, 4<<20)
	for i := range text {
		text[i] = alphabet[random.IntN(len(alphabet))]
	}
	return valueSource{random, text}
}

func (source *valueSource) drawText(length int) table.Value {
	return table.NewBytes(source.text[source.random.IntN(len(source.text)-length):][:length])
}

func (source *valueSource) drawAmount() table.Value {
	return table.NewDecimal(100+source.random.Int64N(1_000_000), 2)
}

const rankPower = 1 - zipfExponent

var lowestRankPower, highestAccountPower, highestPricePower = math.Pow(0.5, rankPower), math.Pow(accountCount+0.5, rankPower), math.Pow(priceCount+0.5, rankPower)

// drawSkewedKey draws an account or product by inverting the continuous form of Zipf's distribution.
func (source *valueSource) drawSkewedKey(id table.ID, now proof.Timestamp) int64 {
	const stride = 1_000_003
	count, lowest, highest := int64(accountCount), lowestRankPower, highestAccountPower
	if id == Prices {
		count, highest = priceCount, highestPricePower
	}
	rank := int64(math.Round(math.Pow(lowest+source.random.Float64()*(highest-lowest), 1/rankPower)))
	return (rank*stride + 733*(int64(now)/hotSetLifetime.Microseconds())) % count
}

// drawValue returns a value that is valid until the next call.
func (generator *Generator) drawValue(row rowID, columnName string, parentKey int64) table.Value {
	random, source := generator.random, &generator.values
	switch columnName {
	case "id":
		if row.table == ShipmentEvents {
			generator.valueBytes = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(generator.valueBytes[:0], random.Uint64()), random.Uint64())
			return table.NewBytes(generator.valueBytes)
		}
		return table.NewInt(row.key)
	case "party":
		return table.NewString(generator.origin.partyName)
	case "buyer_id", "seller_id":
		return table.NewInt(source.drawSkewedKey(Accounts, generator.now))
	case "product_id":
		return table.NewInt(source.drawSkewedKey(Prices, generator.now))
	case "quantity":
		if row.table == Prices {
			return table.NewInt(initialStock)
		} else if row.table == Contracts && generator.hasRules {
			return table.NewInt(contractQuantity)
		}
		return table.NewInt(1 + random.Int64N(200))
	case "balance":
		return table.NewDecimal(initialStock, 2)
	case "unit_price", "price_limit", "amount":
		return source.drawAmount()
	case "name", "product", "status", "kind":
		return source.drawText(4 + random.IntN(8))
	case "created_at":
		return table.NewDatetime(generator.now.Time().Truncate(time.Second).UnixMicro())
	case "details":
		if random.Float64() < largeRowShare {
			return source.drawText(1000 + random.IntN(950))
		}
		return source.drawText(16 + random.IntN(48))
	case "deadline":
		return table.NewDatetime(askDeadline.UnixMicro())
	case "offer_id":
		if generator.hasRules {
			return table.NewInt(2 * parentKey)
		}
		return table.NewInt(2 * random.Int64N(min(generator.tradeCount, poolCapacity)))
	case "reference":
		return generator.drawReference()
	case "payment_id":
		return table.Value{}
	}
	return table.NewInt(parentKey)
}

package catalog

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Usage has one row for all parties, so that a batch adds one version however many parties it has. See NetworkUsage.
var Usage = defineTable(UsageID, "usage", 1, defineNumber("id"), defineNumber("time"), defineBytes("parties"))

// NetworkUsage is what each party has cost every node, up to Time.
type NetworkUsage struct {
	Time proof.Timestamp
	// Parties is in ascending order of ID.
	Parties []PartyUsage
}

// PartyUsage counts the transactions and schema jobs of one party, committed or not, since format version 2.
type PartyUsage struct {
	Party             proof.PartyID
	Work, StoredBytes uint64
	// QuotaUsedBytes is the level of a leaky bucket of the stored bytes.
	QuotaUsedBytes uint64
}

// GetOrAddParty returns the counters of party. The pointer is valid until the next call.
func (usage *NetworkUsage) GetOrAddParty(party proof.PartyID) *PartyUsage {
	index, isFound := slices.BinarySearchFunc(usage.Parties, party, func(usage PartyUsage, party proof.PartyID) int { return cmp.Compare(usage.Party, party) })
	if !isFound {
		usage.Parties = slices.Insert(usage.Parties, index, PartyUsage{Party: party})
	}
	return &usage.Parties[index]
}

// AdvanceTime drains every party's bucket up to timestamp.
func (usage *NetworkUsage) AdvanceTime(timestamp proof.Timestamp, bytesPerHour uint64) {
	// Counting whole seconds keeps frequent calls from losing the rounded fractions.
	const microsecondsPerSecond, secondsPerHour = 1_000_000, 3600
	seconds := uint64(timestamp/microsecondsPerSecond - usage.Time/microsecondsPerSecond)
	high, low := bits.Mul64(bytesPerHour, seconds)
	drainedBytes, _ := bits.Div64(min(high, secondsPerHour-1), low, secondsPerHour)
	for i := range usage.Parties {
		usage.Parties[i].QuotaUsedBytes -= min(usage.Parties[i].QuotaUsedBytes, drainedBytes)
	}
	usage.Time = timestamp
}

// EncodeRow returns the only row of Usage.
func (usage *NetworkUsage) EncodeRow() Row {
	encoded := canon.AppendCount(make([]byte, 0, 20*len(usage.Parties)), len(usage.Parties))
	for _, party := range usage.Parties {
		for _, number := range [...]uint64{uint64(party.Party), party.Work, party.StoredBytes, party.QuotaUsedBytes} {
			encoded = canon.AppendUvarint(encoded, number)
		}
	}
	return encodeRow(Usage, table.NewUint(0), newNumber(usage.Time), table.NewBytes(encoded))
}

// ReadUsage returns the stored usage, which is empty under format version 1.
func ReadUsage(get Getter) (NetworkUsage, error) {
	values, isFound, err := readRow(get, Usage, table.NewUint(0))
	if !isFound {
		return NetworkUsage{}, err
	}
	reader := canon.NewReader(values[2].Bytes())
	usage := NetworkUsage{Time: proof.Timestamp(values[1].Uint()), Parties: make([]PartyUsage, reader.ReadCount(4))}
	for i := range usage.Parties {
		usage.Parties[i] = PartyUsage{proof.PartyID(reader.ReadUvarint32()), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()}
	}
	return usage, reader.Finish()
}

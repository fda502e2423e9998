package ledgerdb

import "github.com/vinterhall/vinterdb/internal/format/catalog"

// readUsage lists every current party. Format version 1 counts nothing, so its list is empty.
func (source source) readUsage() (rows []record, _ error) {
	membership := source.Ledger().Membership().At(source.snapshot.Height() + 1)
	usage, err := catalog.ReadUsage(source.snapshot.GetData)
	if err != nil || !membership.Rules().CountsUsage() {
		return nil, err
	}
	for _, party := range membership.Parties {
		counters := usage.GetOrAddParty(party.ID)
		rows = append(rows, record{
			party.Name, int64(counters.Work), int64(counters.StoredBytes), int64(counters.QuotaUsedBytes), int64(membership.Limits.GetPartyBytesPerHour()),
		})
	}
	return rows, nil
}

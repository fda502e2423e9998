package replay

// checkObjectQuota aborts if the party may not create another database, table or view.
func (run *commandRun) checkObjectQuota() error {
	limit, usedCount := run.membership.Limits.MaxTables, run.catalog.CountObjects()
	if err := run.chargeWork(workPerColumn * usedCount); err != nil {
		return err
	}
	ownedCounts := run.catalog.CountObjectsByOwner()
	if run.rules.GuaranteesShares() {
		// Half of the limit is divided among the parties. A share is available even in a full catalog,
		// which a party can find when it joins.
		share := max(1, limit/2/len(run.membership.Parties))
		if ownedCounts[run.party.ID] < share {
			return nil
		}
		for _, party := range run.membership.Parties {
			usedCount += max(0, share-ownedCounts[party.ID])
		}
	}
	if usedCount >= limit || 2*ownedCounts[run.party.ID] >= limit {
		return newLimitAbort("max_tables")
	}
	return nil
}

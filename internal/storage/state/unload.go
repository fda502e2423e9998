package state

// unloadDroppedTables frees the bitmap tiles and last blocks of dropped tables, which no cache bounds. A read loads them
// again, until the next call. snapshot must be durable.
func (store *Store) unloadDroppedTables(snapshot *Snapshot) {
	for _, counts := range snapshot.tables {
		target := counts.table
		if !target.bitmap.HasTiles() && !target.log.HasTails() {
			continue
		}
		if isDropped, err := snapshot.isDropped(counts.id); isDropped && err == nil {
			target.bitmap.UnloadTiles()
			target.log.UnloadTails()
		}
	}
}

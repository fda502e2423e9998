package format

// ChecksCatalogReads reports whether replay validates reads of a database's definition and of the whole catalog,
// and aborts a writer of a table that has gained a referring foreign key since the writer's snapshot.
func (rules Rules) ChecksCatalogReads() bool { return rules.Version() >= 2 }

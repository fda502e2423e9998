package format

// ContainsDishonestParty reports whether the time and storage that one party can cost the others are bounded.
func (rules Rules) ContainsDishonestParty() bool { return rules.Version() >= 2 }

// BoundsKeyIndexWork reports whether the key index omits oversized entries, and limits in bytes the versions
// that one interval reads for new indexes.
func (rules Rules) BoundsKeyIndexWork() bool { return rules.Version() >= 2 }

// MetersIndirectCosts reports whether replay charges fully for new table IDs, the steps of LIKE and the text
// that a collation ignores, and limits the size of a schema after restoring its fill values.
func (rules Rules) MetersIndirectCosts() bool { return rules.Version() >= 2 }

// CountsUsage reports whether replay records each party's work and stored bytes, and enforces the storage quota.
func (rules Rules) CountsUsage() bool { return rules.Version() >= 2 }

// AcceptsOldUnchangedReads reports whether a snapshot below the conflict window is still valid for the tables
// and rows that have not changed since.
func (rules Rules) AcceptsOldUnchangedReads() bool { return rules.Version() >= 2 }

// ExpiresIdempotencyKeys reports whether keys that embed a day are valid and stored only around that day.
func (rules Rules) ExpiresIdempotencyKeys() bool { return rules.Version() >= 2 }

// DiscountsSharedValues reports whether writing a row costs no work and no stored bytes for its unchanged large values.
func (rules Rules) DiscountsSharedValues() bool { return rules.Version() >= 2 }

// HashesLargeValues reports whether versions have the hashes of their large values, so that an update of another column does not hash those again.
func (rules Rules) HashesLargeValues() bool { return rules.Version() >= 2 }

// ChargesEntriesInAdvance reports whether a transaction is charged one entry per row and index before any is derived. One that
// cannot afford those then aborts at once.
func (rules Rules) ChargesEntriesInAdvance() bool { return rules.Version() >= 2 }

// LimitsAccessedRowBytes reports whether the total size of the rows that replay looks up for one transaction has its own limit.
func (rules Rules) LimitsAccessedRowBytes() bool { return rules.Version() >= 2 }

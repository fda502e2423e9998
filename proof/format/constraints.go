package format

// HasUnvalidatedForeignKeys reports whether a schema may have a foreign key that its rows need not satisfy, or whose parent is absent.
func (rules Rules) HasUnvalidatedForeignKeys() bool { return rules.Version() >= 3 }

// ProtectsReferentialActions reports whether a bound owner needs a quorum to reorder foreign keys, or to add one with CASCADE or SET NULL.
func (rules Rules) ProtectsReferentialActions() bool { return rules.Version() >= 3 }

// ChargesParentsOnce reports whether a transaction or a job step looks up each parent row only once.
func (rules Rules) ChargesParentsOnce() bool { return rules.Version() >= 3 }

// FindsWinnersByColumn reports whether a failed assertion or a duplicate primary key names the write that caused it.
// Otherwise it names the row's last writer.
func (rules Rules) FindsWinnersByColumn() bool { return rules.Version() >= 3 }

// SkipsDeletedChildren reports whether a foreign key on a part of the child's primary key is checked without work for deleted keys.
func (rules Rules) SkipsDeletedChildren() bool { return rules.Version() >= 3 }

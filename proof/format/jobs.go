package format

// IsolatesJobs reports whether a schema job survives the rewrite of a parent table, and a writer that exceeds its limit on accessed rows.
func (rules Rules) IsolatesJobs() bool { return rules.Version() >= 3 }

// MaxStepRows is the highest schema_step_rows for which reading a step's keys leaves half of its work for the rows.
const MaxStepRows = 16384

// CapsStepRows reports whether a step of a schema job visits at most MaxStepRows keys.
func (rules Rules) CapsStepRows() bool { return rules.Version() >= 3 }

// HasAtomicAutoIncrement reports whether a command that creates or alters a table can also raise its AUTO_INCREMENT counter.
func (rules Rules) HasAtomicAutoIncrement() bool { return rules.Version() >= 3 }

// LimitsGrownRows reports whether max_row_bytes applies to the stored rows of a table that gains a column.
func (rules Rules) LimitsGrownRows() bool { return rules.Version() >= 3 }

// RoundsConvertedDates reports whether a column's conversion to DATE rounds to a second before it drops the time.
func (rules Rules) RoundsConvertedDates() bool { return rules.Version() >= 3 }

// VisitsRowsInVersionOrder reports whether a schema job that has had no step follows the table's version log instead of its primary index.
func (rules Rules) VisitsRowsInVersionOrder() bool { return rules.Version() >= 4 }

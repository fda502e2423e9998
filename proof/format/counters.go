package format

// StoresInitialCounterMinimum reports whether the AUTO_INCREMENT option of a new table is also its minimum. Otherwise
// replay takes the values below it for reserved.
func (rules Rules) StoresInitialCounterMinimum() bool { return rules.Version() >= 4 }

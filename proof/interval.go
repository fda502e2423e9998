package proof

// Interval boundaries lie on fixed grids of time, height and position. Two adjacent headers
// therefore decide each boundary, and a verifier that joins or restarts needs no other state.

// EndsInterval reports whether header alone closes its interval: the batch has no submissions,
// carries a ConfigChange, or reaches a multiple of IntervalBatches or IntervalTransactions.
// limits are those at header.Height. If traffic stops while it is false for the newest header,
// the log leader must append an empty batch.
func (limits Limits) EndsInterval(header *Header) bool {
	transactionsPerInterval := Position(limits.IntervalTransactions)
	return header.SubmissionCount == 0 || !header.ConfigChangeHash.IsZero() ||
		header.Height%Height(limits.IntervalBatches) == 0 ||
		(header.FirstPosition-1)/transactionsPerInterval != (header.NextPosition()-1)/transactionsPerInterval
}

// StartsInterval reports whether an interval ends at previous and the next one starts at header,
// its successor. limits are those at previous.Height. It is true if previous is the zero Header.
func (limits Limits) StartsInterval(previous, header *Header) bool {
	duration := Timestamp(limits.IntervalDuration().Microseconds())
	return limits.EndsInterval(previous) || previous.Timestamp/duration != header.Timestamp/duration
}

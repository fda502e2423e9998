package format

// HasRequestRecords reports whether a transaction body can carry the record of its client's request, from which
// a node answers a repetition under the same idempotency key.
func (rules Rules) HasRequestRecords() bool { return rules.Version() >= 3 }

// SharesRequestKeys reports whether every node can decrypt a request record whose key serves a period of heights. It changes no outcome.
func (rules Rules) SharesRequestKeys() bool { return rules.Version() >= 4 }

package transport

// DisableNegotiation makes the endpoint act as a release that has only RevisionInitial.
func (endpoint *Endpoint) DisableNegotiation() { endpoint.tlsConfig.NextProtos = nil }

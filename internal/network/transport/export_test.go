package transport

// LimitRevision makes the endpoint negotiate as an earlier release does.
func (endpoint *Endpoint) LimitRevision(revision Revision) {
	endpoint.tlsConfig.NextProtos = protocolNames[len(protocolNames)-int(revision):]
}

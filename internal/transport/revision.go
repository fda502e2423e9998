package transport

import "crypto/tls"

// Revision numbers the additions to existing services. The two sides of a connection agree on the highest one
// that both support, through TLS application-layer protocol negotiation, so releases can be mixed.
type Revision uint8

const (
	// RevisionInitial is that of a peer which does not negotiate.
	RevisionInitial Revision = iota + 1
	// RevisionCompression adds compressed batches to the relay service.
	RevisionCompression
)

const revision2Protocol = "vinterdb/2"

func getNegotiatedRevision(state tls.ConnectionState) Revision {
	if state.NegotiatedProtocol == revision2Protocol {
		return RevisionCompression
	}
	return RevisionInitial
}

// Revision returns the highest revision that both sides support.
func (conn *Conn) Revision() Revision { return conn.revision }

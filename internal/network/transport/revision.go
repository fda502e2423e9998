package transport

import (
	"crypto/tls"
	"slices"
)

// Revision numbers the additions to existing services. The two sides of a connection agree on the highest one
// that both support, through TLS application-layer protocol negotiation, so releases can be mixed.
type Revision uint8

const (
	// RevisionInitial is that of a peer which does not negotiate.
	RevisionInitial Revision = iota + 1
	// RevisionCompression adds compressed batches to the relay service.
	RevisionCompression
	// RevisionEarlyBatches adds batches ahead of their checkpoint to the relay service, and reports to the sibling service.
	RevisionEarlyBatches
	// RevisionPartyClocks adds the party node's clock to the order service.
	RevisionPartyClocks
	// RevisionFormat4 has every addition of the release that introduced format version 4.
	RevisionFormat4
)

// protocolNames starts with the name of the highest revision. RevisionInitial has none.
var protocolNames = []string{"vinterdb/5", "vinterdb/4", "vinterdb/3", "vinterdb/2"}

func getNegotiatedRevision(state tls.ConnectionState) Revision {
	if index := slices.Index(protocolNames, state.NegotiatedProtocol); index >= 0 {
		return RevisionInitial + Revision(len(protocolNames)-index)
	}
	return RevisionInitial
}

// Revision returns the highest revision that both sides support.
func (conn *Conn) Revision() Revision { return conn.revision }

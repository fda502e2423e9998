package transport

import (
	"crypto/tls"
)

// Revision numbers the additions to existing services. The two sides of a connection agree on the highest one
// that both support, through TLS application-layer protocol negotiation, so releases can be mixed.
type Revision uint8

const (
	// RevisionFormat3 is that of release 0.4.0.
	RevisionFormat3 Revision = iota + 1
	// RevisionFormat4 has every addition of the release that introduced format version 4.
	RevisionFormat4
)

// protocolNames has the name of each revision, the highest first.
var protocolNames = []string{"vinterdb/5", "vinterdb/4"}

func getNegotiatedRevision(state tls.ConnectionState) Revision {
	if state.NegotiatedProtocol == protocolNames[0] {
		return RevisionFormat4
	}
	return RevisionFormat3
}

// Revision returns the highest revision that both sides support.
func (conn *Conn) Revision() Revision { return conn.revision }

package transport

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// keyRefusalLifetime exceeds maximumRedialDelay, so a refusal is reported for as long as it recurs.
const keyRefusalLifetime = 5 * time.Second

type keyRefusal struct {
	description string
	time        time.Time
}

// recordKeyRefusal records dialErr if it is the TLS alert that a peer sends when identifyPeer fails.
func (endpoint *Endpoint) recordKeyRefusal(peer proof.Node, dialErr error) (isRefusal bool) {
	// crypto/tls exports the type of a received alert only for QUIC.
	alert, isOperationError := errors.AsType[*net.OpError](dialErr)
	if !isOperationError || alert.Op != "remote error" || alert.Err.Error() != "tls: bad certificate" {
		return false
	}
	description := fmt.Sprintf("%s refuses this node's key: the key is retired, or that node has not yet recorded it", peer.Name)
	if endpoint.DescribeKeyRefusal() == "" {
		endpoint.logger.Warn("a peer refuses key_file", "detail", description)
	}
	endpoint.keyRefusal.Store(&keyRefusal{description, time.Now()})
	return true
}

// SetKeyMismatchHandler sets the receiver of ReportKeyMismatch. It is called concurrently and must not block.
func (endpoint *Endpoint) SetKeyMismatchHandler(handler func(peer proof.Node)) {
	endpoint.onKeyMismatch.Store(&handler)
}

// ReportKeyMismatch reports that peer may have another membership. The endpoint calls it when a dial fails
// because of either side's key or branch, and a service when it cannot verify the signatures that peer sent.
func (endpoint *Endpoint) ReportKeyMismatch(peer proof.Node) {
	if handler := endpoint.onKeyMismatch.Load(); handler != nil {
		(*handler)(peer)
	}
}

// DescribeKeyRefusal returns "" unless a peer has recently refused this endpoint's key.
func (endpoint *Endpoint) DescribeKeyRefusal() string {
	if refusal := endpoint.keyRefusal.Load(); refusal != nil && time.Since(refusal.time) < keyRefusalLifetime {
		return refusal.description
	}
	return ""
}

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
func (endpoint *Endpoint) recordKeyRefusal(peer proof.Node, dialErr error) {
	// crypto/tls exports the type of a received alert only for QUIC.
	alert, isOperationError := errors.AsType[*net.OpError](dialErr)
	if !isOperationError || alert.Op != "remote error" || alert.Err.Error() != "tls: bad certificate" {
		return
	}
	description := fmt.Sprintf("%s refuses this node's key: the key is retired, or that node has not yet recorded it", peer.Name)
	if endpoint.DescribeKeyRefusal() == "" {
		endpoint.logger.Warn("a peer refuses key_file", "detail", description)
	}
	endpoint.keyRefusal.Store(&keyRefusal{description, time.Now()})
}

// DescribeKeyRefusal returns "" unless a peer has recently refused this endpoint's key.
func (endpoint *Endpoint) DescribeKeyRefusal() string {
	if refusal := endpoint.keyRefusal.Load(); refusal != nil && time.Since(refusal.time) < keyRefusalLifetime {
		return refusal.description
	}
	return ""
}

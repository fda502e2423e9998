package relay

import (
	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

// bufferPath tells a replica node how the checkpoint at height has come here. The next write reports any error.
func (server *Server) bufferPath(conn *transport.Conn, height proof.Height) {
	if conn.Revision() < transport.RevisionFormat4 || conn.Peer().Role != proof.RoleReplica {
		return
	}
	stage := committrace.Relay
	if server.config.IsLogNode {
		stage = committrace.Send
	}
	if path := server.config.Trace.EncodePath(height, stage); path != nil {
		_ = conn.Buffer(framePath, path)
	}
}

func (subscriber *Subscriber) receivePath(delays *committrace.Link, conn *transport.Conn, payload []byte) error {
	stage := committrace.Relay
	if conn.Peer().Role == proof.RoleLog {
		stage = committrace.Deliver
	}
	return subscriber.config.Trace.ReceivePath(delays, payload, stage)
}

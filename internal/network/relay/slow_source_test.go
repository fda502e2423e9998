package relay

import (
	"crypto/rand"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

const throttledBytesPerSecond = 256 << 10

// throttledListener limits the writes of each connection to throttledBytesPerSecond.
type throttledListener struct{ net.Listener }

func (listener throttledListener) Accept() (net.Conn, error) {
	conn, err := listener.Listener.Accept()
	return throttledConn{conn}, err
}

type throttledConn struct{ net.Conn }

func (conn throttledConn) Write(buffer []byte) (int, error) {
	time.Sleep(time.Duration(len(buffer)) * time.Second / throttledBytesPerSecond)
	return conn.Conn.Write(buffer)
}

func newIncompressibleBody(t *testing.T, size int) []byte {
	body := make([]byte, size)
	_, err := rand.Read(body)
	require.NoError(t, err)
	return body
}

func TestFallbackSourceOvertakesASlowLogNodeWithoutHeartbeats(t *testing.T) {
	const backlogSeconds = 60 // twice the timeout of waitUntil
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(1, 1, 1))
	network.listeners["log1"] = throttledListener{network.listeners["log1"]}
	verifier := network.startServer("party1-verifier")
	for range backlogSeconds {
		ledgertest.CommitBatch(t, verifier.store, nil, newIncompressibleBody(t, throttledBytesPerSecond))
	}
	network.startServerWithStore("log1", verifier.store)

	node := network.startServer("party1-replica1").startSubscriber()
	waitUntil(t, "the batches arrive from the verifier", func() bool { return node.store.Height() == verifier.store.Height() })
}

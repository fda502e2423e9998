package ordering

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

// startRateLimitedProxy returns an address whose connections to target share bytesPerSecond.
func startRateLimitedProxy(t *testing.T, target string, bytesPerSecond rate.Limit) string {
	const chunkSize = 16 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	limiter := rate.NewLimiter(bytesPerSecond, 8*chunkSize)
	copyStream := func(destination, source net.Conn) {
		defer destination.Close()
		for buffer := make([]byte, chunkSize); ; {
			byteCount, err := source.Read(buffer)
			if err != nil || limiter.WaitN(t.Context(), byteCount) != nil {
				return
			}
			if _, err := destination.Write(buffer[:byteCount]); err != nil {
				return
			}
		}
	}
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	context.AfterFunc(t.Context(), func() { listener.Close() })
	goroutines.Go(func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			outbound, err := net.Dial("tcp", target)
			if err != nil {
				inbound.Close()
				continue
			}
			goroutines.Go(func() { copyStream(outbound, inbound) })
			goroutines.Go(func() { copyStream(inbound, outbound) })
		}
	})
	return listener.Addr().String()
}

func TestBatchThatOutlastsTheLeaderLeaseCommits(t *testing.T) {
	const linkBytesPerSecond, bodySize = 2 << 20, 7 << 20
	network := openNetwork(t, 3)
	network.editConfig = func(name string, config *nodeconfig.Config) {
		config.PeerAddresses = map[string]string{}
		for _, peer := range network.Genesis.LogNodes {
			if network.getNode(name).Party == "" {
				config.PeerAddresses[peer.Name] = startRateLimitedProxy(t, peer.Address, linkBytesPerSecond)
			}
		}
	}
	t.Cleanup(func() { network.editConfig = func(string, *nodeconfig.Config) {} })
	network.startNodes(vfs.Default, network.logNames...)
	network.waitUntilReady(network.logNames...)
	party := network.connectParty("party1-replica1")
	party.commit()

	submission, nextHeight := party.signSubmission(1, bodySize), party.store.Height()+1
	var submittedAt time.Time
	require.Eventually(t, func() bool {
		for ; nextHeight <= party.store.Height(); nextHeight++ {
			if encoded, _ := party.store.ReadEncodedBatch(nextHeight); len(encoded) > bodySize {
				return true
			}
		}
		// An election for another reason may have dropped the submission.
		if time.Since(submittedAt) > 10*time.Second && party.client.Submit(submission.Sequence, submission.Encoded) == nil {
			submittedAt = time.Now()
		}
		return false
	}, clustertest.Timeout, 20*time.Millisecond)
}

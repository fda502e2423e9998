package clustertest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/vinterhall/vinterdb/internal/cluster"
)

// Tests use ports below the kernel's ephemeral range, so no outgoing connection takes the port of a stopped node.
const (
	firstTestPort  = 20000
	portBlockSize  = 20
	portBlockCount = 600
)

// ReservePorts returns the first of portCount consecutive free TCP ports on loopback. No other test,
// in any process, gets them until t ends.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	blockCount := (portCount + portBlockSize - 1) / portBlockSize
	var firstPort int
	WaitUntil(t, func() error {
		firstPort = firstTestPort + portBlockSize*rand.IntN(portBlockCount-blockCount+1)
		release, err := lockPortBlocks(firstPort, blockCount)
		if err == nil {
			err = cluster.CheckPortsFree(firstPort, portCount)
		}
		if err != nil {
			release()
			return err
		}
		t.Cleanup(release)
		return nil
	})
	return firstPort
}

// lockPortBlocks binds the first UDP port of each block, a lock that ends with the process.
func lockPortBlocks(firstPort, blockCount int) (release func(), err error) {
	var locks []net.PacketConn
	for block := 0; block < blockCount && err == nil; block++ {
		var lock net.PacketConn
		if lock, err = net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", firstPort+block*portBlockSize)); err == nil {
			locks = append(locks, lock)
		}
	}
	return func() {
		for _, lock := range locks {
			lock.Close()
		}
	}, err
}

package clustertest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"testing"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
)

const (
	portBlockSize  = 20
	portBlockCount = 600
)

// findFirstTestPort places the test ports below the kernel's ephemeral range, so that no proxy or
// outgoing connection takes the port of a node that is not running.
func findFirstTestPort() int {
	const preferredPort, firstUnprivilegedPort = 20000, 1024
	var firstEphemeralPort int
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // absent on other systems
	_, _ = fmt.Sscan(string(content), &firstEphemeralPort)
	if port := firstEphemeralPort - portBlockSize*portBlockCount; port >= firstUnprivilegedPort {
		return min(port, preferredPort)
	}
	return preferredPort
}

// ReservePorts returns the first of portCount consecutive free TCP ports on loopback. No other test,
// in any process, gets them until t ends.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	blockCount := (portCount + portBlockSize - 1) / portBlockSize
	var firstPort int
	WaitUntil(t, func() error {
		firstPort = findFirstTestPort() + portBlockSize*rand.IntN(portBlockCount-blockCount+1)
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

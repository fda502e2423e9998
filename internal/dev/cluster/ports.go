package cluster

import (
	"context"
	"fmt"
	"net"
	"time"
)

// CheckPortsFree returns an error unless portCount loopback ports from firstPort on can be bound.
func CheckPortsFree(firstPort, portCount int) error {
	for port := firstPort; port < firstPort+portCount; port++ {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

// waitForFreePorts gives the nodes of a network that was just killed the time to exit.
func waitForFreePorts(topology Topology) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	var err error
	_ = WaitUntil(ctx, func() error {
		err = CheckPortsFree(topology.BasePort, topology.CountPorts())
		return err
	})
	return err
}

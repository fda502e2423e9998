// Command latencyfloor measures the least commit latency that a set of machines allows: one request to a leader, which
// syncs it and waits until a majority has. It runs beside the real nodes, so it meets the same load.
// docs/reference/benchmark.md describes it.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/notify"
)

// meanProbeInterval keeps the probes of 120 machines from loading the leader's disk.
const meanProbeInterval = time.Second

func main() {
	command := &cobra.Command{Use: "latencyfloor", Short: "Measure a bare replicated write"}
	command.AddCommand(&cobra.Command{
		Use: "serve ADDRESS FILE [FOLLOWER_ADDRESS...]", Short: "Sync each request to FILE, and to half of the followers", Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			listener, err := net.Listen("tcp", arguments[0])
			if err != nil {
				return err
			}
			file, err := os.Create(arguments[1])
			if err != nil {
				return err
			}
			return serveWrites(command.Context(), listener, file, arguments[2:])
		},
	}, &cobra.Command{
		Use: "probe LEADER_ADDRESS", Short: "Print the Unix time and the milliseconds of one write per second", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return probeLeader(command.Context(), arguments[0], func(latency time.Duration) {
				fmt.Printf("%d %.2f\n", time.Now().Unix(), latency.Seconds()*1000)
			})
		},
	})
	cli.Main(command)
}

// probeLeader reports neither a failed write nor the first one on a connection, which includes the handshakes.
func probeLeader(ctx context.Context, address string, report func(time.Duration)) error {
	leader := &peer{address: address}
	defer leader.disconnect()
	for isConnected := false; notify.Sleep(ctx, rand.N(2*meanProbeInterval)) == nil; {
		startTime := time.Now()
		err := leader.requestWrite()
		if err == nil && isConnected {
			report(time.Since(startTime))
		}
		isConnected = err == nil
	}
	return nil
}

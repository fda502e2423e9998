package main

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/tradeledger"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	loadedRowCount     = 50_000
	heightPollInterval = 100 * time.Millisecond
)

func newSubmitCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "submit", Short: "Submit trade transactions to a network that has no table yet", Args: cobra.NoArgs}
	rate := command.Flags().Float64("rate", 37_500, "transactions per second over all emulated parties")
	hasConstraints := command.Flags().Bool("constraints", false, "use the schema and the idempotency keys of vinterdb bench --constraints")
	hasRules := command.Flags().Bool("rules", false, "with --constraints: add the rules of vinterdb bench --production")
	setPartyAction(command, directory, func(manifest *cluster.Manifest, nodes []emulatedNode) error {
		var load tradeLoad
		group, ctx := errgroup.WithContext(command.Context())
		for _, emulated := range nodes {
			submitter := newOrigin(emulated)
			load.origins = append(load.origins, submitter)
			group.Go(func() error { return submitter.log.Run(ctx) })
			group.Go(func() error { return submitter.run(ctx) })
		}
		group.Go(func() error { return load.followHeight(ctx, manifest.ListNodes(proof.RoleVerifier)[0]) })
		group.Go(func() error { return load.submitTrades(ctx, *rate, *hasConstraints, *hasRules) })
		return group.Wait()
	})
	return command
}

// tradeLoad distributes generated transactions among origins.
type tradeLoad struct {
	origins        []*origin
	snapshotHeight atomic.Uint64
}

func (load *tradeLoad) followHeight(ctx context.Context, source cluster.Node) error {
	for notify.Sleep(ctx, heightPollInterval) == nil {
		if status, err := source.GetStatus(ctx); err == nil {
			load.snapshotHeight.Store(uint64(status.Height))
		}
	}
	return ctx.Err()
}

func (load *tradeLoad) submitTrades(ctx context.Context, rate float64, hasConstraints, hasRules bool) error {
	generator, err := tradeledger.New(rand.Uint64(), hasConstraints)
	if err == nil && hasRules {
		err = generator.AddRules()
	}
	if err != nil {
		return err
	}
	generator.DrawPartyName = func() string { return load.origins[0].PartyName }
	for err == nil && !generator.IsLoaded(loadedRowCount) {
		err = load.submitBatch(generator.BuildLoadBatch(), func() *origin { return load.origins[0] })
		time.Sleep(3 * heightPollInterval) // The next snapshot must include this batch.
	}
	var drawnOrigins []*origin
	generator.DrawPartyName = func() string {
		drawnOrigins = append(drawnOrigins, load.origins[rand.IntN(len(load.origins))])
		return drawnOrigins[len(drawnOrigins)-1].PartyName
	}
	for arrivalTime := time.Now(); err == nil && ctx.Err() == nil; {
		err = load.submitBatch(generator.BuildTradeBatch(tradeledger.Shape{BatchSize: 50, SubmissionSize: 50}), func() *origin {
			arrivalTime = arrivalTime.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / rate))
			time.Sleep(time.Until(arrivalTime))
			next := drawnOrigins[0]
			drawnOrigins = drawnOrigins[1:]
			return next
		})
	}
	return err
}

// submitBatch moves the transactions of a generated batch to the running network's height, and enqueues them.
func (load *tradeLoad) submitBatch(batch *proof.Batch, waitForOrigin func() *origin) error {
	for _, transaction := range batch.Submissions[0].Transactions {
		body, err := txbody.Decode(transaction.Body)
		if err != nil {
			return err
		}
		body.SnapshotHeight = proof.Height(load.snapshotHeight.Load())
		transaction.Body = body.AppendEncoding(nil)
		if transaction.IdempotencyKey != nil {
			var entropy [12]byte
			cryptorand.Read(entropy[:])
			transaction.IdempotencyKey = []byte(proof.GenerateExpiringKey(proof.NewTimestamp(time.Now()), entropy))
		}
		waitForOrigin().transactions <- transaction
	}
	return nil
}

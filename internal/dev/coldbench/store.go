package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

const (
	bucketName  = "coldbench"
	objectBytes = 64 << 20
	objectCount = 8
)

func newClient(endpoint string, idleConnectionCount int) (*minio.Core, error) {
	transport, err := minio.DefaultTransport(false)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = idleConnectionCount
	return minio.NewCore(endpoint, &minio.Options{Creds: credentials.NewEnvAWS(), Region: "us-east-1", Transport: transport})
}

// measureStore makes the requests of package archive.
func measureStore(ctx context.Context, endpoint string) error {
	client, err := newClient(endpoint, 16)
	if err != nil {
		return err
	}
	if exists, _ := client.BucketExists(ctx, bucketName); !exists { // MakeBucket repeats the error.
		if err := client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}); err != nil {
			return err
		}
	}
	content := make([]byte, objectBytes)
	_, _ = cryptorand.Read(content) // It never fails.
	for _, concurrency := range []int{1, 4} {
		for _, isSigned := range []bool{true, false} {
			if err := measureUploads(ctx, client, content, concurrency, isSigned); err != nil {
				return err
			}
		}
	}
	for _, run := range []struct{ concurrency, length, idleConnectionCount int }{
		{1, 4096, 16}, {1, 16384, 16}, {8, 4096, 16}, {64, 4096, 16}, {64, 4096, 256}, {64, 16384, 256}, {8, 4 << 20, 16},
	} {
		client, err := newClient(endpoint, run.idleConnectionCount)
		if err != nil {
			return err
		}
		fmt.Printf("GET %+v: ", run)
		if err := measureRangeReads(ctx, client, content, run.concurrency, run.length); err != nil {
			return err
		}
	}
	return nil
}

func measureUploads(ctx context.Context, client *minio.Core, content []byte, concurrency int, isSigned bool) error {
	var uploads errgroup.Group
	uploads.SetLimit(concurrency)
	startTime, startCPUTime := time.Now(), readCPUTime()
	for object := range objectCount {
		uploads.Go(func() error {
			options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true, DisableContentSha256: !isSigned}
			_, err := client.Client.PutObject(ctx, bucketName, fmt.Sprint(object), bytes.NewReader(content), objectBytes, options)
			return err
		})
	}
	err := uploads.Wait()
	fmt.Printf("PUT concurrency=%d signedPayload=%t: %.0f MB/s, client CPU %.1f s/GB\n", concurrency, isSigned,
		divide(objectCount*objectBytes, time.Since(startTime).Microseconds()), divide(readCPUTime()-startCPUTime, objectCount*objectBytes))
	return err
}

func measureRangeReads(ctx context.Context, client *minio.Core, content []byte, concurrency, length int) error {
	const duration = 4 * time.Second
	var readers errgroup.Group
	latencies, startTime, startCPUTime := make([][]time.Duration, concurrency), time.Now(), readCPUTime()
	for reader := range concurrency {
		readers.Go(func() error {
			for buffer := make([]byte, length); time.Since(startTime) < duration; {
				offset, requestTime := rand.IntN(objectBytes-length), time.Now()
				var options minio.GetObjectOptions
				_ = options.SetRange(int64(offset), int64(offset+length-1)) // The range is valid.
				body, _, _, err := client.GetObject(ctx, bucketName, fmt.Sprint(rand.IntN(objectCount)), options)
				if err != nil {
					return err
				}
				_, err = io.ReadFull(body, buffer)
				_ = body.Close()
				if latencies[reader] = append(latencies[reader], time.Since(requestTime)); err != nil || !bytes.Equal(buffer, content[offset:][:length]) {
					return fmt.Errorf("wrong content at offset=%d: %w", offset, err)
				}
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	samples := slices.Concat(latencies...)
	fmt.Printf("%.0f/s %s client CPU %.0f us\n", float64(len(samples))/time.Since(startTime).Seconds(), formatPercentiles(samples),
		divide((readCPUTime()-startCPUTime).Microseconds(), len(samples)))
	return nil
}

package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/vinterhall/vinterdb/internal/dev/tradeledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

type codec struct {
	name           string
	encode, decode func(destination, source []byte) []byte
}

func newZstdCodec(name string, options ...zstd.EOption) codec {
	encoder, _ := zstd.NewWriter(nil, append(options, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))...)
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	return codec{name, func(destination, source []byte) []byte { return encoder.EncodeAll(source, destination[:0]) }, func(destination, source []byte) []byte {
		content, _ := decoder.DecodeAll(source, destination[:0]) // The caller hashes the content.
		return content
	}}
}

var codecs = []codec{
	{"s2", s2.Encode, func(destination, source []byte) []byte {
		content, _ := s2.Decode(destination[:cap(destination)], source) // The caller hashes the content.
		return content
	}},
	newZstdCodec("zstd-fastest", zstd.WithEncoderLevel(zstd.SpeedFastest)),
	newZstdCodec("zstd-default", zstd.WithEncoderLevel(zstd.SpeedDefault)),
}

// cutFrames divides a twentieth of each large table's versions into frames that end once isFull.
func cutFrames(store *state.Store, isFull func(byteCount, versionCount int) bool) (frames [][]byte, totalCount int, _ error) {
	for id := tradeledger.Asks; id <= tradeledger.ShipmentEvents; id++ {
		var frame []byte
		count, first := 0, proof.VersionIndex(store.Snapshot().VersionCount(id)/2)
		for version, err := range store.ReadVersions(id, first, first+first/10) {
			if err != nil {
				return nil, 0, err
			}
			if frame, count = canon.AppendBytes(frame, version.Encoded), count+1; isFull(len(frame), count) {
				frames, totalCount, frame, count = append(frames, frame), totalCount+count, nil, 0
			}
		}
	}
	return frames, totalCount, nil
}

// hashFrame does the hashing that checks a frame against a node of the version tree.
func hashFrame(frame []byte) (root proof.Hash) {
	for reader := canon.NewReader(frame); reader.Remaining() > 0; {
		root = merkle.HashChildren(root, proof.HashVersion(reader.ReadBytes()))
	}
	return root
}

func measureFrames(store *state.Store) error {
	for _, limit := range []struct{ byteCount, versionCount int }{{4096, 0}, {8192, 0}, {16384, 0}, {0, 16}, {0, 32}, {0, 64}, {0, 128}, {262144, 0}} {
		frames, versionCount, err := cutFrames(store, func(byteCount, versionCount int) bool {
			return byteCount >= limit.byteCount && versionCount >= limit.versionCount
		})
		if err != nil {
			return err
		}
		for _, codec := range codecs {
			buffer, compressed, rawBytes, storedBytes := make([]byte, 1<<20), make([][]byte, len(frames)), 0, 0
			startTime := time.Now()
			for i, frame := range frames {
				compressed[i] = append([]byte(nil), codec.encode(buffer, frame)...)
				rawBytes, storedBytes = rawBytes+len(frame), storedBytes+len(compressed[i])
			}
			encodeTime := time.Since(startTime)
			var decodeTimes, hashTimes []time.Duration
			for range 2000 {
				i, startTime := rand.IntN(len(frames)), time.Now()
				content := codec.decode(buffer, compressed[i])
				decodeTimes, startTime = append(decodeTimes, time.Since(startTime)), time.Now()
				root := hashFrame(content)
				if hashTimes = append(hashTimes, time.Since(startTime)); root != hashFrame(frames[i]) {
					return fmt.Errorf("codec=%s changed frame=%d", codec.name, i)
				}
			}
			fmt.Printf("%+v %s: raw=%.0f B/version stored=%.1f ratio=%.2f frame=%.0f B encode=%.2f us/version decode %s hash %s\n",
				limit, codec.name, divide(rawBytes, versionCount), divide(storedBytes, versionCount), divide(rawBytes, storedBytes), divide(storedBytes, len(frames)),
				divide(encodeTime.Microseconds(), versionCount), formatPercentiles(decodeTimes), formatPercentiles(hashTimes))
		}
	}
	return nil
}

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/objstorage/remote"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/proof/table"
)

type countingStorage struct {
	remote.Storage
	counters *storeCounters
	// dataBytes has the size of each object's data blocks, once the compactions have ended.
	dataBytes *sync.Map
}

type countingReader struct {
	remote.ObjectReader
	counters  *storeCounters
	fileName  string
	dataBytes *sync.Map
}

type countingWriter struct {
	io.WriteCloser
	counters *storeCounters
}

func (storage countingStorage) ReadObject(ctx context.Context, name string) (remote.ObjectReader, int64, error) {
	reader, size, err := storage.Storage.ReadObject(ctx, name)
	return countingReader{reader, storage.counters, name[strings.LastIndex(name, "-")+1:], storage.dataBytes}, size, err
}

func (storage countingStorage) CreateObject(name string) (io.WriteCloser, error) {
	writer, err := storage.Storage.CreateObject(name)
	return countingWriter{writer, storage.counters}, err
}

func (reader countingReader) ReadAt(ctx context.Context, destination []byte, offset int64) error {
	// Filter and index blocks follow the data blocks, and count as local.
	if end, _ := reader.dataBytes.Load(reader.fileName); end == nil || uint64(offset)+uint64(len(destination)) <= end.(uint64) {
		reader.counters.readCount.Add(1)
		reader.counters.readBytes.Add(int64(len(destination)))
	}
	return reader.ObjectReader.ReadAt(ctx, destination, offset)
}

func (writer countingWriter) Write(content []byte) (int, error) {
	writer.counters.writtenBytes.Add(int64(len(content)))
	return writer.WriteCloser.Write(content)
}

// remotePebble has the state's former options, with levels 5 and 6 in the store and filters on every level.
type remotePebble struct {
	db        *pebble.DB
	options   *pebble.Options
	dataBytes *sync.Map
}

func openRemotePebble(counters *storeCounters) (coldIndex, error) {
	// The bases are smaller than real ones, and so are the files and levels. The cache is too small to hold a block.
	const fileBytes, baseLevelBytes, cacheBytes = 256 << 10, 4 << 20, 1
	dataBytes := new(sync.Map)
	options := &pebble.Options{
		FS: vfs.NewMem(), CacheSize: cacheBytes, FormatMajorVersion: pebble.FormatFlushableIngestExcises, DisableWAL: true, MemTableSize: 64 << 10,
		L0CompactionThreshold: 16, L0StopWritesThreshold: 64, LBaseMaxBytes: baseLevelBytes, MaxOpenFiles: 1 << 15,
	}
	options.Experimental.RemoteStorage = remote.MakeSimpleFactory(map[remote.Locator]remote.Storage{"": countingStorage{remote.NewInMem(), counters, dataBytes}})
	options.Experimental.CreateOnShared = remote.CreateOnSharedLower
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = fileBytes
	}
	options.EnsureDefaults()
	db, err := pebble.Open("index", options)
	if err != nil {
		return nil, err
	}
	return &remotePebble{db, options, dataBytes}, db.SetCreatorID(1)
}

// addBase ingests files that do not span indexes, so that those of ascending keys need no compaction.
func (index *remotePebble) addBase(sorted []indexEntry) error {
	var paths []string
	for len(sorted) > 0 {
		paths = append(paths, fmt.Sprint("ingested-", len(paths)))
		file, err := index.options.FS.Create(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), index.options.MakeWriterOptions(0, index.db.TableFormat()))
		for space := sorted[0].key[:2]; len(sorted) > 0 && err == nil && bytes.HasPrefix(sorted[0].key, space); sorted = sorted[1:] {
			err = writer.Set(sorted[0].key, binary.AppendUvarint(nil, sorted[0].version))
		}
		if err := errors.Join(err, writer.Close()); err != nil {
			return err
		}
	}
	err := index.db.Ingest(context.Background(), paths)
	for index.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(5 * time.Millisecond)
	}
	return err
}

func (index *remotePebble) finish() (string, error) {
	levels, err := index.db.SSTables(pebble.WithProperties())
	var metadataBytes uint64
	for _, file := range slices.Concat(levels...) {
		index.dataBytes.Store(file.BackingSSTNum.String()+".sst", file.Properties.DataSize)
		metadataBytes += file.Size - file.Properties.DataSize
	}
	metrics := index.db.Metrics()
	total := metrics.Total()
	return fmt.Sprintf("stored=%d B local=%d B metadata=%d B ingested=%d B compacted=%d B", total.TablesSize, metrics.Table.Local.LiveSize, metadataBytes,
		total.TableBytesIngested, total.TableBytesCompacted), err
}

func (index *remotePebble) findKey(key []byte) (bool, error) {
	iterator, err := index.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return false, err
	}
	found := iterator.SeekPrefixGE(key)
	return found, iterator.Close()
}

func (index *remotePebble) findPrefix(prefix []byte) (bool, error) {
	iterator, err := index.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: table.AppendPrefixEnd(bytes.Clone(prefix))})
	if err != nil {
		return false, err
	}
	found := iterator.First()
	return found, iterator.Close()
}

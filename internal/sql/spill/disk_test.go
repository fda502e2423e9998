package spill

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// allocateBlocks takes a millisecond for each.
func allocateBlocks(file *File, blockCount int) error {
	var streamNumber uint64
	for range blockCount {
		if _, err := file.allocateBlock(&streamNumber); err != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

func TestStatementsThatAreRetriedAtOnceAllComplete(t *testing.T) {
	const statementCount, quotaBlockCount, maxAttemptCount = 8, 40, 1000
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		disk := &Disk{Directory: directory, Space: &countedSpace{maxBytes: quotaBlockCount * blockBytes}}
		var running sync.WaitGroup
		for range statementCount {
			running.Go(func() {
				file := &File{Disk: disk}
				defer file.Close()
				for attemptCount := 1; allocateBlocks(file, quotaBlockCount) != nil && assert.Less(t, attemptCount, maxAttemptCount); attemptCount++ {
					file.Close()
					time.Sleep(2 * time.Millisecond)
				}
			})
		}
		running.Wait()
	})
}

func TestOnlyAnOlderFileWaitsForSpace(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		space := &countedSpace{maxBytes: 2 * blockBytes}
		disk := &Disk{Directory: directory, Space: space}
		older, newer := &File{Disk: disk}, &File{Disk: disk}
		require.NoError(t, allocateBlocks(older, 1))
		require.NoError(t, allocateBlocks(newer, 1))
		start := time.Now()
		require.Error(t, allocateBlocks(newer, 1))
		require.Zero(t, time.Since(start))
		require.Error(t, allocateBlocks(older, 1))
		require.Equal(t, releaseTimeout, time.Since(start))
		time.AfterFunc(releaseTimeout/2, newer.Close)
		require.NoError(t, allocateBlocks(older, 1))
		older.Close()
		require.Zero(t, space.usedBytes)
	})
}

func TestStatementsThatFailWithoutSpaceDoNotExtendAWait(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		disk := &Disk{Directory: directory, Space: &countedSpace{maxBytes: 2 * blockBytes}}
		older, idle := &File{Disk: disk}, &File{Disk: disk}
		for _, file := range []*File{older, idle} {
			require.NoError(t, allocateBlocks(file, 1))
			defer file.Close()
		}
		var retries sync.WaitGroup
		defer retries.Wait()
		retries.Go(func() {
			for range 10 {
				time.Sleep(releaseTimeout / 3)
				refused := &File{Disk: disk}
				assert.Error(t, allocateBlocks(refused, 1))
				refused.Close()
			}
		})
		start := time.Now()
		require.Error(t, allocateBlocks(older, 1))
		require.Equal(t, releaseTimeout, time.Since(start))
	})
}

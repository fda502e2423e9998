package appendfile

import (
	"errors"
	"sync"
)

// maxBlocksPerRead bounds the blocks that one cache miss reads.
const maxBlocksPerRead = 16

// blockLoad is a read in progress, which others that need its first block share.
type blockLoad struct {
	done sync.WaitGroup
	data *block
	err  error
}

type blockLoads struct {
	mutex   sync.Mutex
	running map[blockKey]*blockLoad
}

var readBufferPool = sync.Pool{New: func() any { return new([maxBlocksPerRead * BlockSize]byte) }}

// loadBlocks caches the blocks from key to endIndex, or some of them, and returns the first.
func (file *File) loadBlocks(key blockKey, endIndex uint64) (*block, error) {
	loads := &file.directory.loads
	loads.mutex.Lock()
	if load := loads.running[key]; load != nil {
		loads.mutex.Unlock()
		load.done.Wait()
		return load.data, load.err
	}
	load := new(blockLoad)
	load.done.Add(1)
	loads.running[key] = load
	loads.mutex.Unlock()

	endIndex = min(endIndex, key.index+maxBlocksPerRead, file.chunks.FindChunk(key.index*BlockSize).End/BlockSize)
	count := uint64(1)
	for key.index+count < endIndex && file.directory.cache.getBlock(blockKey{key.fileID, key.index + count}) == nil {
		count++
	}
	if load.data, load.err = file.readBlocks(key, count); count > 1 && errors.Is(load.err, ErrCorrupt) {
		load.data, load.err = file.readBlocks(key, 1) // The damage may concern only a later block.
	}
	loads.mutex.Lock()
	delete(loads.running, key)
	loads.mutex.Unlock()
	load.done.Done()
	return load.data, load.err
}

func (file *File) readBlocks(key blockKey, count uint64) (first *block, _ error) {
	buffer := readBufferPool.Get().(*[maxBlocksPerRead * BlockSize]byte)
	defer readBufferPool.Put(buffer)
	if err := file.readAt(buffer[:count*BlockSize], key.index*BlockSize); err != nil {
		return nil, err
	}
	// Each block has its own allocation, so that a cached one keeps no evicted one alive. The first is put last, so that it stays.
	for ; count > 0; count-- {
		first = (*block)(append([]byte(nil), buffer[(count-1)*BlockSize:count*BlockSize]...))
		file.directory.cache.putBlock(blockKey{key.fileID, key.index + count - 1}, first)
	}
	return first, nil
}

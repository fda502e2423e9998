package importer

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
)

const verifiedBlockBytes = 256 << 10

// verifiedFile is an io.ReaderAt that fails if a block is truncated or differs from its first read,
// so that only validated bytes are imported. It is not safe for concurrent use.
type verifiedFile struct {
	file *io.SectionReader
	seed maphash.Seed
	// hashes is indexed by a block's offset.
	hashes map[int64]uint64
	// block caches the verified content at blockOffset.
	block       []byte
	blockOffset int64
}

func newVerifiedFile(file *io.SectionReader) *verifiedFile {
	return &verifiedFile{file: file, seed: maphash.MakeSeed(), hashes: map[int64]uint64{}, block: make([]byte, 0, verifiedBlockBytes)}
}

// ReadAt requires a range within the file's size.
func (f *verifiedFile) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	for byteCount < len(buffer) {
		position := offset + int64(byteCount)
		if err := f.loadBlock(position - position%verifiedBlockBytes); err != nil {
			return byteCount, err
		}
		byteCount += copy(buffer[byteCount:], f.block[position-f.blockOffset:])
	}
	return byteCount, nil
}

func (f *verifiedFile) loadBlock(offset int64) error {
	if len(f.block) > 0 && offset == f.blockOffset {
		return nil
	}
	f.block = f.block[:0]
	block := f.block[:min(verifiedBlockBytes, f.file.Size()-offset)]
	byteCount, err := f.file.ReadAt(block, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	actual := maphash.Bytes(f.seed, block)
	if expected, wasRead := f.hashes[offset]; byteCount < len(block) || wasRead && actual != expected {
		return fmt.Errorf("the file changed during the import, at or after byte %d", offset)
	}
	f.hashes[offset], f.block, f.blockOffset = actual, block, offset
	return nil
}

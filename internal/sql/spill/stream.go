package spill

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// stream is a sequence of records, each a key and a value. It is written, then finished, and then read by any number of goroutines.
type stream struct {
	file   *File
	number uint64
	blocks []uint32
	// length counts all bytes, of which pending has those that are in no block.
	length          int64
	pending, sealed []byte
}

// appendRecord encodes the two lengths as uvarints, and then the key and the value.
func appendRecord(buffer, key, value []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(key))), uint64(len(value)))
	return append(append(buffer, key...), value...)
}

// parseRecord returns a length of 0 if encoded ends within the lengths, and no key or value if it ends before length.
func parseRecord(encoded []byte) (key, value []byte, length int) {
	keyLength, keyStart := binary.Uvarint(encoded)
	valueLength, secondLength := binary.Uvarint(encoded[keyStart:])
	if secondLength == 0 {
		return nil, nil, 0
	}
	keyStart += secondLength
	if length = keyStart + int(keyLength+valueLength); length > len(encoded) {
		return nil, nil, length
	}
	return encoded[keyStart:][:keyLength], encoded[keyStart+int(keyLength) : length], length
}

func (written *stream) writeRecord(key, value []byte) error {
	previousLength := len(written.pending)
	written.pending = appendRecord(written.pending, key, value)
	written.length += int64(len(written.pending) - previousLength)
	if len(written.pending) < blockContentBytes {
		return nil
	}
	content := written.pending
	for ; len(content) >= blockContentBytes; content = content[blockContentBytes:] {
		if err := written.writeBlock(content[:blockContentBytes]); err != nil {
			return err
		}
	}
	written.pending = written.pending[:copy(written.pending, content)]
	return nil
}

// finish pads the last page.
func (written *stream) finish() (err error) {
	if length := len(written.pending); length > 0 {
		err = written.writeBlock(append(written.pending, make([]byte, (pageContentBytes-length%pageContentBytes)%pageContentBytes)...))
	}
	written.pending, written.sealed = nil, nil
	return err
}

// nonce is a stream's number and a page's index in it.
type nonce [12]byte

func (encoded *nonce) encode(source *stream, page int64) []byte {
	binary.BigEndian.PutUint64(encoded[:], source.number)
	binary.BigEndian.PutUint32(encoded[8:], uint32(page))
	return encoded[:]
}

func (written *stream) writeBlock(content []byte) error {
	file, page := written.file, int64(len(written.blocks))*pagesPerBlock
	if page >= 1<<32 {
		return newDiskError(fmt.Errorf("a stream has %d pages", page))
	}
	block, err := file.allocateBlock(&written.number)
	if err != nil {
		return newDiskError(err)
	}
	written.blocks, written.sealed = append(written.blocks, block), slices.Grow(written.sealed[:0], blockBytes)
	var pageNonce nonce
	for plaintext := range slices.Chunk(content, pageContentBytes) {
		written.sealed = file.aead.Seal(written.sealed, pageNonce.encode(written, page), plaintext, nil)
		page++
	}
	if _, err := file.file.WriteAt(written.sealed, int64(block)*blockBytes); err != nil {
		return newDiskError(err)
	}
	return nil
}

// release lets other streams reuse the blocks.
func (written *stream) release() {
	written.file.releaseBlocks(written.blocks)
	*written = stream{file: written.file}
}

// streamReader reads the records of a finished stream from one offset to another. Its reads grow from a page to a block.
type streamReader struct {
	source *stream
	// unread is the end of buffer, and starts at offset. nextPage follows it.
	buffer, unread, sealed []byte
	offset, end            int64
	nextPage, pageCount    int64
	nonce                  nonce
	// key and value are the current record, which is valid until the next one.
	key, value []byte
}

func (reader *streamReader) seek(source *stream, offset, end int64) {
	reader.source, reader.unread, reader.offset, reader.end, reader.nextPage, reader.pageCount = source, nil, offset, end, offset/pageContentBytes, 1
}

func (reader *streamReader) readRecord() (found bool, _ error) {
	for reader.offset < reader.end {
		var length int
		if reader.key, reader.value, length = parseRecord(reader.unread); length > 0 && length <= len(reader.unread) {
			reader.unread, reader.offset = reader.unread[length:], reader.offset+int64(length)
			return true, nil
		}
		if err := reader.readPages(); err != nil {
			return false, newDiskError(fmt.Errorf("read page=%d: %w", reader.nextPage, err))
		}
	}
	return false, nil
}

// readPages extends unread by pages of one block.
func (reader *streamReader) readPages() (err error) {
	source, first := reader.source, reader.nextPage
	count := min(reader.pageCount, pagesPerBlock-first%pagesPerBlock, (reader.end-1)/pageContentBytes+1-first)
	reader.sealed = slices.Grow(reader.sealed[:0], int(count)*pageBytes)[:count*pageBytes]
	if _, err := source.file.file.ReadAt(reader.sealed, int64(source.blocks[first/pagesPerBlock])*blockBytes+first%pagesPerBlock*pageBytes); err != nil {
		return err
	}
	if len(reader.unread) < len(reader.buffer) { // Otherwise a long record would be copied for each block.
		reader.buffer = append(reader.buffer[:0], reader.unread...)
	}
	reader.buffer = slices.Grow(reader.buffer, int(count)*pageContentBytes)
	for sealed := range slices.Chunk(reader.sealed, pageBytes) {
		if reader.buffer, err = source.file.aead.Open(reader.buffer, reader.nonce.encode(source, reader.nextPage), sealed, nil); err != nil {
			return err
		}
		reader.nextPage++
	}
	reader.unread, reader.pageCount = reader.buffer[max(reader.offset-first*pageContentBytes, 0):], min(2*reader.pageCount, pagesPerBlock)
	return nil
}

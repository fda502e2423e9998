package appendfile

import (
	"io"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/inventory"
)

// flushedBytes reads a File from its chunks.
type flushedBytes struct{ file *File }

func (flushed flushedBytes) ReadAt(destination []byte, offset int64) (int, error) {
	if err := flushed.file.readAt(destination, uint64(offset)); err != nil {
		return 0, err
	}
	return len(destination), nil
}

// Export adds the chunks of the first size bytes, which must be flushed. For a sealed chunk that SealBefore(sealedEnd) would
// move, it adds the stub. It may overlap SealBefore and Unseal.
func (file *File) Export(addFile inventory.AddFileFunc, size, sealedEnd uint64) (err error) {
	directory := file.directory
	for offset := uint64(0); offset < size && err == nil; {
		chunk := file.chunks.FindChunk(offset)
		length, path := int64(min(chunk.End, size)-offset), file.getPath(chunk.Name)
		sealed, stubErr := directory.Archive.Open(path)
		if stubErr == nil && chunk.End <= sealedEnd/BlockSize*BlockSize && sealed.Size() == length {
			err = addFile.AddCopy(chunk.Name+durable.SealedSuffix, directory.fileSystem, path+durable.SealedSuffix)
		} else {
			err = addFile(chunk.Name, io.NewSectionReader(flushedBytes{file}, int64(offset), length))
		}
		offset = chunk.End
	}
	return err
}

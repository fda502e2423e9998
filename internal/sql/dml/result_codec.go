package dml

import (
	"strings"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// The encoding of Result.Info has one byte for each label. The bytes are stored in the ledger.
var (
	infoEncoder = strings.NewReplacer("Rows matched: ", "\x01", "  Changed: ", "\x02", "  Warnings: ", "\x03", "Records: ", "\x04", "  Duplicates: ", "\x05")
	infoDecoder = strings.NewReplacer("\x01", "Rows matched: ", "\x02", "  Changed: ", "\x03", "  Warnings: ", "\x04", "Records: ", "\x05", "  Duplicates: ")
)

// AppendEncoding appends the encoding that a request record stores.
func (result *Result) AppendEncoding(buffer []byte) []byte {
	for _, number := range [...]uint64{result.AffectedRows, result.LastInsertID, result.GeneratedID} {
		buffer = canon.AppendUvarint(buffer, number)
	}
	return canon.AppendString(canon.AppendBool(canon.AppendBool(buffer, result.isDeferred), result.isUpdate), encodeInfo(result.Info))
}

var encodedOneRowInfo = infoEncoder.Replace(oneRowInfo)

func encodeInfo(info string) string {
	switch info {
	case "":
		return ""
	case oneRowInfo:
		return encodedOneRowInfo
	}
	return infoEncoder.Replace(info)
}

// ReadResult is the inverse of Result.AppendEncoding.
func ReadResult(reader *canon.Reader) (result Result) {
	result.AffectedRows, result.LastInsertID, result.GeneratedID = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	result.isDeferred, result.isUpdate, result.Info = reader.ReadBool(), reader.ReadBool(), infoDecoder.Replace(reader.ReadString())
	return result
}

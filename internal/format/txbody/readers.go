package txbody

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/confidential"
)

const (
	tagPublishReaderKey = 32
	tagCreateReaderSet  = 33

	maxEncryptedPrivateKeyBytes = 256
)

// PublishReaderKey adds the next key of the transaction's party. It must be the only command of its body.
type PublishReaderKey struct {
	KeyNumber                      uint32
	PublicKey, EncryptedPrivateKey []byte
}

// CreateReaderSet adds a catalog.ReaderSet. It must be the only command of its body. The transaction's affected-row count is the set's ID.
type CreateReaderSet struct{ Members []confidential.SetMember }

func (command PublishReaderKey) appendEncoding(buffer []byte) []byte {
	buffer = canon.AppendUvarint(append(buffer, tagPublishReaderKey), command.KeyNumber)
	return canon.AppendBytes(canon.AppendBytes(buffer, command.PublicKey), command.EncryptedPrivateKey)
}

func readPublishReaderKey(reader *canon.Reader) PublishReaderKey {
	command := PublishReaderKey{reader.ReadUvarint32(), reader.ReadBytes(), reader.ReadBytes()}
	if len(command.PublicKey) != confidential.PublicKeyLength || len(command.EncryptedPrivateKey) > maxEncryptedPrivateKeyBytes {
		reader.Failf("reader key has %d public and %d private bytes, expected %d and at most %d",
			len(command.PublicKey), len(command.EncryptedPrivateKey), confidential.PublicKeyLength, maxEncryptedPrivateKeyBytes)
	}
	return command
}

func (command CreateReaderSet) appendEncoding(buffer []byte) []byte {
	buffer = canon.AppendCount(append(buffer, tagCreateReaderSet), len(command.Members))
	for _, member := range command.Members {
		buffer = canon.AppendBytes(canon.AppendUvarint(canon.AppendUvarint(buffer, member.Party), member.KeyNumber), member.WrappedKey)
	}
	return buffer
}

func readCreateReaderSet(reader *canon.Reader) (command CreateReaderSet) {
	var previous proof.PartyID
	for count := reader.ReadCount(3); count > 0 && reader.Err() == nil; count-- {
		member := confidential.SetMember{Party: proof.PartyID(reader.ReadUvarint32()), KeyNumber: reader.ReadUvarint32(), WrappedKey: reader.ReadBytes()}
		if length := len(member.WrappedKey); member.Party <= previous || length != 0 && length != confidential.WrappedSetKeyLength {
			reader.Failf("set member party=%d follows party=%d with a wrapped key of %d bytes, expected ascending parties and 0 or %d bytes",
				member.Party, previous, length, confidential.WrappedSetKeyLength)
		}
		command.Members, previous = append(command.Members, member), member.Party
	}
	return command
}

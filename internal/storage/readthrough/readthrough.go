// Package readthrough holds what the pruned ledger and the pruned state share to read deleted history from a node
// that has all of it.
package readthrough

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// ErrUnavailable is wrapped by the error of a read that needs pruned history while its source does not answer.
var ErrUnavailable = errors.New("this node has pruned the requested history, and its party's verifier did not supply it")

// Source returns the reply of the complete store to a request. It must be safe for concurrent use.
type Source func(request []byte) (reply []byte, err error)

// Call sends request and passes the reply to readReply, which must consume it. The source may be nil. The error wraps
// only ErrUnavailable, so that no caller takes another node's damage for its own.
func (source Source) Call(request []byte, readReply func(*canon.Reader)) error {
	if source == nil {
		return ErrUnavailable
	}
	reply, err := source(request)
	if err == nil {
		reader := canon.NewReader(reply)
		readReply(&reader)
		err = reader.Finish()
	}
	if err != nil {
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	return nil
}

// MaxReplyBytes is the size from which a reply gets no further record.
const MaxReplyBytes = 512 << 10

// Header starts a request. The server answers only if it has the same Root at Height, and so the same history.
type Header struct {
	Height proof.Height
	Root   proof.Hash
	Kind   byte
}

// NewRequest returns the header followed by arguments, as uvarints.
func (header Header) NewRequest(arguments ...uint64) []byte {
	request := append(canon.AppendUvarint(header.Root[:], header.Height), header.Kind)
	for _, argument := range arguments {
		request = canon.AppendUvarint(request, argument)
	}
	return request
}

// ReadHeader reads the header of a request and compares it with the server's root.
func ReadHeader(request *canon.Reader, readRoot func(proof.Height) (proof.Hash, error)) (Header, error) {
	header := Header{Root: proof.ReadHash(request), Height: proof.Height(request.ReadUvarint()), Kind: request.ReadUint8()}
	actual, err := readRoot(header.Height)
	if err == nil && actual != header.Root {
		err = fmt.Errorf("height=%d: expected root %s, actual %s", header.Height, header.Root, actual)
	}
	return header, err
}

package payloadsync

import (
	"context"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Service is open to every member. A request is the result of EncodeRequest, and its reply that of EncodeReply.
const Service = "payloads/1"

const (
	frameRequest, frameReply byte = 1, 2

	// A request names at most maxRequestCount payloads, of at most maxRequestBytes unless it has only one.
	maxRequestCount, maxRequestBytes = 4096, 2 << 20
	// MaxEncodedRequestBytes bounds the result of EncodeRequest.
	MaxEncodedRequestBytes = 64 * maxRequestCount
	idleTimeout            = time.Minute
)

// ListRequestable returns the next missing payloads of store that fit in one request, as payload.Store.ListMissing does, and their references.
func ListRequestable(store *payload.Store, after payload.Reference, lastHeight proof.Height) ([]payload.Missing, []payload.Reference) {
	missing := store.ListMissing(after, lastHeight, maxRequestCount)
	references := make([]payload.Reference, len(missing))
	for index := range missing {
		references[index] = missing[index].Reference
	}
	count := countRequestable(references)
	return missing[:count], references[:count]
}

// countRequestable returns the length of the longest prefix of references that fits in one request.
func countRequestable(references []payload.Reference) int {
	byteCount := 0
	for index, reference := range references {
		if byteCount += int(reference.Length); index == maxRequestCount || index > 0 && byteCount > maxRequestBytes {
			return index
		}
	}
	return len(references)
}

// EncodeRequest returns a request for references, which must fit in one.
func EncodeRequest(references []payload.Reference) []byte {
	request := canon.AppendCount(nil, len(references))
	for _, reference := range references {
		request = reference.Append(request)
	}
	return request
}

// DecodeRequest is the inverse of EncodeRequest.
func DecodeRequest(request []byte) ([]payload.Reference, error) {
	reader := canon.NewReader(request)
	references := make([]payload.Reference, min(reader.ReadCount(3+merkle.HashSize), maxRequestCount))
	for index := range references {
		references[index] = payload.ReadReference(&reader)
	}
	if countRequestable(references) < len(references) {
		reader.Failf("%d payloads exceed %d bytes", len(references), maxRequestBytes)
	}
	return references, reader.Finish()
}

// EncodeReply returns for each payload its state, and then the content if that is payload.StatePresent.
func EncodeReply(payloads []payload.Payload) (reply []byte) {
	for index := range payloads {
		reply = append(append(reply, byte(payloads[index].State)), payloads[index].Content...)
	}
	return reply
}

// DecodeReply is the inverse of EncodeReply. It checks each content against its reference.
func DecodeReply(reply []byte, references []payload.Reference) ([]payload.Payload, error) {
	reader, payloads := canon.NewReader(reply), make([]payload.Payload, len(references))
	for index, reference := range references {
		payloads[index] = payload.Payload{Reference: reference, State: payload.State(reader.ReadUint8())}
		if payloads[index].State != payload.StatePresent {
			continue
		}
		if payloads[index].Content = reader.ReadRaw(int(reference.Length)); !reference.Matches(payloads[index].Content) {
			reader.Failf("the content of the %s does not match its hash", reference)
		}
	}
	return payloads, reader.Finish()
}

// NewHandler returns the handler of Service. readPayloads returns a payload for each reference.
func NewHandler(readPayloads func([]payload.Reference) []payload.Payload) transport.Handler {
	return func(_ context.Context, conn *transport.Conn) error {
		for {
			_, request, err := conn.Receive(idleTimeout)
			if err != nil {
				return err
			}
			references, err := DecodeRequest(request)
			if err != nil {
				return fmt.Errorf("request for payloads: %w", err)
			}
			if err := conn.Send(frameReply, EncodeReply(readPayloads(references))); err != nil {
				return err
			}
		}
	}
}

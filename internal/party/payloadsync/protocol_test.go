package payloadsync_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
)

var testReferences = []payload.Reference{{Position: 7, Length: 3, Hash: sha256.Sum256([]byte("abc"))}, {Position: 7, Index: 1, Length: 1 << 20}}

func TestOversizedRequestsAreRefused(t *testing.T) {
	for _, references := range [][]payload.Reference{slices.Repeat(testReferences[:1], 4097), slices.Repeat(testReferences, 2)} {
		_, err := payloadsync.DecodeRequest(payloadsync.EncodeRequest(references))
		require.Error(t, err)
	}
}

func FuzzMessagesAreCanonicalAndChecked(f *testing.F) {
	f.Add(payloadsync.EncodeRequest(testReferences))
	for _, content := range []string{"abc", "abd"} {
		f.Add(payloadsync.EncodeReply([]payload.Payload{{State: payload.StatePresent, Content: []byte(content)}, {State: payload.StateMissing}}))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		if references, err := payloadsync.DecodeRequest(message); err == nil {
			require.Equal(t, message, payloadsync.EncodeRequest(references))
		}
		if payloads, err := payloadsync.DecodeReply(message, testReferences); err == nil {
			require.Equal(t, message, payloadsync.EncodeReply(payloads))
			require.True(t, payloads[0].State != payload.StatePresent || string(payloads[0].Content) == "abc")
		}
	})
}

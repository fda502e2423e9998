package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingStream struct {
	bytes.Buffer
	writeSizes []int
}

func (stream *recordingStream) Write(buffer []byte) (int, error) {
	stream.writeSizes = append(stream.writeSizes, len(buffer))
	return stream.Buffer.Write(buffer)
}

func TestCorkedSocketJoinsRecordsUpToItsLimit(t *testing.T) {
	stream := &recordingStream{}
	socket := &countingSocket{stream: stream, endpoint: &Endpoint{}}
	var expected []byte
	writeRecords := func(count int) {
		for range count {
			record := bytes.Repeat([]byte{byte(len(expected) / bufferSize)}, bufferSize)
			_, err := socket.Write(record)
			require.NoError(t, err)
			expected = append(expected, record...)
		}
	}
	socket.cork()
	writeRecords(maxCorkedBytes/bufferSize + 2)
	require.NoError(t, socket.uncork())
	writeRecords(1)
	require.NoError(t, socket.uncork())
	require.Equal(t, []int{maxCorkedBytes, 2 * bufferSize, bufferSize}, stream.writeSizes)
	require.Equal(t, expected, stream.Bytes())
	require.EqualValues(t, len(expected), socket.endpoint.sentBytes.Load())
}

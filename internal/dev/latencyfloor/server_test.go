package main

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type stubFile struct{ syncErr error }

func (stubFile) WriteAt(content []byte, _ int64) (int, error) { return len(content), nil }

func (file stubFile) Sync() error { return file.syncErr }

func TestWriteNeedsAMajorityOfSyncs(t *testing.T) {
	startServer := func(file stubFile, followerAddresses ...string) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { assert.NoError(t, serveWrites(t.Context(), listener, file, followerAddresses)) }()
		return listener.Addr().String()
	}
	working, failing := startServer(stubFile{}), startServer(stubFile{errors.New("disk failure")})
	requestWrite := func(followerAddresses ...string) error {
		leader := &peer{address: startServer(stubFile{}, followerAddresses...)}
		defer leader.disconnect()
		return leader.requestWrite()
	}
	require.NoError(t, requestWrite(working, failing, failing, working))
	require.Error(t, requestWrite(working, failing, failing, failing))
}

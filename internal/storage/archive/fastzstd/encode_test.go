package fastzstd

import (
	"bytes"
	"math/rand/v2"
	"os/exec"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// generateContent alternates literals and copies whose lengths are below 2^lengthBits.
func generateContent(random *rand.Rand, length, lengthBits int) (content []byte) {
	for len(content) < length {
		for range random.IntN(1 << random.IntN(lengthBits+1)) {
			content = append(content, byte(random.Uint32()))
		}
		offset := 1 + random.IntN(1<<random.IntN(18))
		for count := 4 + random.IntN(1<<random.IntN(lengthBits+1)); count > 0 && offset <= len(content); count-- {
			content = append(content, content[len(content)-offset])
		}
	}
	return content[:length]
}

func requireRoundTrip(t testing.TB, decoder *zstd.Decoder, content []byte) (frame []byte) {
	frame, hasPrefix := bytes.CutPrefix(AppendFrame([]byte("prefix"), content), []byte("prefix"))
	actual, err := decoder.DecodeAll(frame, nil)
	require.NoError(t, err)
	require.True(t, hasPrefix && bytes.Equal(content, actual))
	return frame
}

func TestOtherDecodersRestoreTheContent(t *testing.T) {
	decoder, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer decoder.Close()
	var expected, frames []byte
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 400 {
		content := generateContent(random, random.IntN(1<<(round%20)), 1+round%17)
		expected, frames = append(expected, content...), append(frames, requireRoundTrip(t, decoder, content)...)
	}
	require.Less(t, len(frames), len(expected)*3/4)

	program, err := exec.LookPath("zstd")
	if err != nil {
		return // The library's decoder has checked each frame.
	}
	command := exec.CommandContext(t.Context(), program, "-d")
	command.Stdin = bytes.NewReader(frames)
	actual, err := command.Output()
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestLongestSequenceCount(t *testing.T) {
	sequences := make([]sequence, 0x7f05)
	for index := range sequences {
		sequences[index] = sequence{matchLength: 4, offset: 1}
	}
	sequences[0].literalLength = 1
	expected, block := bytes.Repeat([]byte{'a'}, 1+4*len(sequences)), appendSequences([]byte{1 << 3, 'a'}, sequences)
	frame := append([]byte(frameStart), 0, 0, 0, 0, 0, 0, 0)
	putUint24(frame[len(frameStart):], len(expected))
	putUint24(frame[len(frame)-blockHeaderBytes:], 1|compressedBlock|len(block)<<3)
	decoder, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer decoder.Close()
	actual, err := decoder.DecodeAll(append(frame, block...), nil)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func FuzzAppendFrame(f *testing.F) {
	decoder, err := zstd.NewReader(nil)
	require.NoError(f, err)
	defer decoder.Close()
	f.Add(generateContent(rand.New(rand.NewPCG(2, 2)), 2000, 8), uint8(0))
	f.Add([]byte{0}, uint8(255))
	f.Fuzz(func(t *testing.T, content []byte, repeatCount uint8) {
		requireRoundTrip(t, decoder, bytes.Repeat(content, 1+int(repeatCount)))
	})
}

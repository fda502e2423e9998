package diskspace

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTemporaryFilesStayBelowAQuarterOfTheLimitAndTheLevelLow(t *testing.T) {
	const limitBytes = 64 << 20
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll("data", 0o700))
	monitor := Open(disk, "data", limitBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, monitor.ReserveTemporary(limitBytes/4))
	require.ErrorContains(t, monitor.ReserveTemporary(1), "may take 16 MiB")
	require.EqualValues(t, limitBytes/4, monitor.GetUsedBytes())
	monitor.ReleaseTemporary(limitBytes / 4)

	file, err := disk.Create("data/rows", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, limitBytes/2))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	monitor.measureUsage()
	for err == nil {
		err = monitor.ReserveTemporary(64 << 10)
	}
	require.ErrorContains(t, err, "low on space")
	require.Positive(t, monitor.GetTemporaryBytes())
	monitor.measureUsage()
	require.Equal(t, Normal, monitor.GetLevel())
}

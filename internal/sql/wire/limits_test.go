package wire

import (
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
)

func TestInputMemoryIsSharedByConnections(t *testing.T) {
	db := openEchoServer(t, Options{InputMemory: &memorybudget.Pool{Limit: 4 << 20}}, "user:secret", "")
	holder, err := db.Conn(t.Context())
	require.NoError(t, err)
	defer holder.Close()
	text := strings.Repeat(" ", 1<<20)
	held, err := holder.PrepareContext(t.Context(), text)
	require.NoError(t, err)

	query := text + text[:3<<18]
	_, err = db.ExecContext(t.Context(), query)
	require.ErrorContains(t, err, "Error 1637")
	mysql.RegisterReaderHandler("large", func() io.Reader { return strings.NewReader(query) })
	_, err = db.ExecContext(t.Context(), "Reader::large")
	require.ErrorContains(t, err, "Error 1637")

	require.NoError(t, held.Close())
	require.NoError(t, holder.PingContext(t.Context())) // Closing a statement has no response.
	_, err = db.ExecContext(t.Context(), query)
	require.ErrorContains(t, err, "failed after 0 rows")
	_, err = db.ExecContext(t.Context(), "Reader::large")
	require.NoError(t, err)
}

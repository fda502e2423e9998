package changefeed

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/apiclient"
)

// checkedOutput asserts that the cursor file has the start cursor whenever output is written or not yet synced.
type checkedOutput struct {
	*os.File
	t          *testing.T
	cursorPath string
	isDirty    bool
}

func (output *checkedOutput) requireStartCursor() {
	saved, err := os.ReadFile(output.cursorPath)
	require.NoError(output.t, err)
	require.Equal(output.t, "1-1-0-a\n", string(saved))
}

func (output *checkedOutput) Write(content []byte) (int, error) {
	output.requireStartCursor()
	output.isDirty = true
	return output.File.Write(content)
}

func (output *checkedOutput) Sync() error {
	if output.isDirty {
		output.requireStartCursor()
	}
	output.isDirty = false
	return nil
}

// newMockConsumer serves one insert, which takes transferTime, between two progress events.
func newMockConsumer(t *testing.T, transferTime time.Duration) Consumer {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = response.Write((&Event{Operation: OperationProgress, Cursor: "1-1-0-a", More: true}).appendLine(nil))
		line := (&Event{Operation: OperationInsert, Cursor: "1-1-1-a"}).appendLine(nil)
		for index := range line {
			_, _ = response.Write(line[index : index+1])
			_ = http.NewResponseController(response).Flush()
			time.Sleep(transferTime / time.Duration(len(line)))
		}
		_, _ = response.Write((&Event{Operation: OperationProgress, Cursor: "1-2-0-a"}).appendLine(nil))
	}))
	t.Cleanup(server.Close)
	client, err := apiclient.New(apiclient.Options{URL: server.URL})
	require.NoError(t, err)
	return Consumer{Nodes: []*apiclient.Client{client}, Cursor: CursorNow}
}

func TestCursorFileNeverSkipsOutput(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "events"))
	require.NoError(t, err)
	defer file.Close()
	output := &checkedOutput{File: file, t: t, cursorPath: file.Name() + ".cursor"}
	require.NoError(t, PrintChanges(t.Context(), newMockConsumer(t, 0), output, output.cursorPath))
	require.False(t, output.isDirty)
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Contains(t, string(content), "1-1-1-a")
}

func TestSlowEventIsNoSilence(t *testing.T) {
	consumer := newMockConsumer(t, silenceTimeout+time.Second/2)
	consumer.HandleEvent = func(Operation, []byte) error { return nil }
	require.NoError(t, consumer.Run(t.Context()))
}

func TestInterruptionFailsUnlessFollowing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	consumer := newMockConsumer(t, 0)
	require.ErrorContains(t, PrintChanges(ctx, consumer, nil, ""), "interrupted")
	consumer.IsFollowing = true
	require.NoError(t, PrintChanges(ctx, consumer, nil, ""))
}

package alarmstore_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
)

func TestAlarmsAreDeduplicatedAndSurvivePowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	reopenStore := func() *alarmstore.Store {
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		store, err := alarmstore.Open(fileSystem, "alarms", slog.New(slog.DiscardHandler), time.Now)
		require.NoError(t, err)
		return store
	}
	alarm := alarmstore.Alarm{Kind: alarmstore.KindFork, Subject: "log", Height: 5}
	require.NoError(t, reopenStore().Raise(alarm, []byte(`{"first":true}`)))
	require.NoError(t, reopenStore().Raise(alarm, []byte(`{"first":false}`)))
	store := reopenStore()
	require.Len(t, store.ListActive(), 1)
	id := store.ListActive()[0].ID
	evidence, err := store.ReadEvidence(id)
	require.NoError(t, err)
	require.JSONEq(t, `{"first":true}`, string(evidence))

	require.NoError(t, store.Acknowledge(id))
	require.NoError(t, reopenStore().Raise(alarm, nil))
	require.Empty(t, reopenStore().ListActive())
	alarm.Height++
	require.NoError(t, reopenStore().Raise(alarm, nil))
	require.Len(t, reopenStore().ListActive(), 1)
}

package scalar

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/table"
)

// newRepeatedHourContext returns a statement that runs at the second 02:30 of a day in Stockholm.
func newRepeatedHourContext(t *testing.T) *Context {
	zone, err := LoadTimeZone("Europe/Stockholm")
	require.NoError(t, err)
	return &Context{Statement: &Statement{Now: time.Date(2026, 10, 25, 1, 30, 0, 700_000_000, time.UTC), Zone: zone}}
}

func TestTimestampAssignmentAroundDaylightSavingTransitions(t *testing.T) {
	column := &table.Column{Name: "placed", Type: table.Type{Kind: table.TypeTimestamp}}
	assignText := func(text string) (table.Value, error) {
		node, err := bindText(new(Binder), text)
		require.NoError(t, err)
		return EvaluateAssignment(newRepeatedHourContext(t), column, node)
	}
	for text, expectedUTC := range map[string]string{
		"CURRENT_TIMESTAMP":           "2026-10-25 01:30:00",
		"'2026-10-25 02:30:00'":       "2026-10-25 00:30:00",
		"'2026-10-25 02:30:00+01:00'": "2026-10-25 01:30:00",
		"'2026-03-29 02:30:00+01:00'": "2026-03-29 01:30:00",
		"'2026-03-29 01:59:59'":       "2026-03-29 00:59:59",
		"'2026-03-29 03:00:00'":       "2026-03-29 01:00:00",
	} {
		actual, err := assignText(text)
		require.NoError(t, err, text)
		assert.Equal(t, expectedUTC, column.Type.FormatValue(actual), text)
	}
	for _, text := range []string{"'2026-03-29 02:00:00'", "20260329023000", "TIMESTAMP '2026-03-29 02:59:59'"} {
		_, err := assignText(text)
		require.ErrorIs(t, err, table.ErrInvalidValue, text)
	}
}

func TestNowEqualsTheCurrentTimestampInTheRepeatedHour(t *testing.T) {
	binder := &Binder{Resolver: ResolverFunc(func(source ast.Expr) (*Expr, error) {
		if _, isColumn := source.(*ast.ColName); isColumn {
			return NewColumn(0, newTemporalType(table.TypeTimestamp, 0)), nil
		}
		return nil, nil
	})}
	for _, text := range []string{"placed = NOW()", "UNIX_TIMESTAMP(placed) = UNIX_TIMESTAMP(NOW())"} {
		ctx := newRepeatedHourContext(t)
		ctx.Row = []table.Value{table.NewDatetime(ctx.Now.Truncate(time.Second).UnixMicro())}
		node, err := bindText(binder, text)
		require.Equal(t, "1", describeResult(ctx, node, err), text)
	}
}

// Package time reads ZONEINFO once, so the test runs in a child process, where that variable names a directory
// in which Asia/Almaty is UTC.
func TestNamedZonesIgnoreTheMachinesDatabase(t *testing.T) {
	const childVariable = "VINTERDB_TEST_ZONE_CHILD"
	if os.Getenv(childVariable) != "" {
		machineZone, err := time.LoadLocation("Asia/Almaty")
		require.NoError(t, err)
		require.Equal(t, "Z", time.Unix(0, 0).In(machineZone).Format("Z07"))
		for _, name := range []string{"Asia/Almaty", "asia/almaty"} {
			require.Equal(t, "2026-03-31 23:30:00", evaluateText(newTestContext(), "CONVERT_TZ('2026-03-31 18:30:00', 'UTC', '"+name+"')"))
		}
		return
	}
	// The header of RFC 8536 counts one time type and four bytes of names. That type has the offset 0.
	content := "TZif" + strings.Repeat("\x00", 32) + "\x00\x00\x00\x01\x00\x00\x00\x04" + strings.Repeat("\x00", 6) + "UTC\x00"
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "Asia"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "Asia", "Almaty"), []byte(content), 0o600))
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "ZONEINFO="+directory)
	output, err := child.CombinedOutput()
	require.NoError(t, err, string(output))
}

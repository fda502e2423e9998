package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestDatetimeParameterWithOffsetBecomesLocal(t *testing.T) {
	zone, _ := temporal.LoadZone("Europe/Berlin")
	expected, _ := table.ParseDatetime("2026-03-01 08:00:00")
	require.Equal(t, expected, convertTemporalParameter("2026-03-01 12:00:00+05:00", zone).Value)
	// The first has an ambiguous local time, and the second an invalid offset.
	for _, text := range []string{"2026-10-25 02:30:00+01:00", "2026-03-01 12:00:00+15:00"} {
		require.Equal(t, table.NewString(text), convertTemporalParameter(text, zone).Value)
	}
}

package audit_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

func TestRangesFromBaseRunsEqualModelAtEveryHeight(t *testing.T) {
	t.Parallel()
	var laterCount, secondaryCount, tailCount int
	for _, seed := range []uint64{0, 4, 8} {
		model := generateModel(t, seed)
		require.Greater(t, len(model.Source.KeyIndex.ListCountersignedBaseRuns()), 1)
		for height := proof.Height(2); height <= model.Store.Height(); height++ {
			snapshot, err := model.Store.SnapshotAt(height)
			require.NoError(t, err)
			for name, expected := range model.states[height] {
				for _, index := range snapshot.Catalog().FindSchema("trade", name[len("trade."):]).ListIndexes() {
					document, err := model.prover.ProveRows(t.Context(), audit.Query{Table: name, Index: index.Name, Height: height})
					require.NoError(t, err, "seed=%d height=%d table=%s index=%s", seed, height, name, index.Name)
					encoded, err := json.Marshal(document)
					require.NoError(t, err)
					report, err := offline.VerifyDocument(model.Trust, encoded)
					require.NoError(t, err)
					actual := map[string]modelRow{}
					for _, values := range report.Rows {
						actual[*values["id"]] = modelRow{"id": *values["id"], "x": *values["x"], "y": *values["y"]}
					}
					require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual), "seed=%d height=%d table=%s index=%s", seed, height, name, index.Name)
					laterCount, secondaryCount, tailCount = laterCount+len(document.LaterRows), secondaryCount+int(index.ID), tailCount+len(document.KeyIndex.RunProofs)
				}
			}
		}
	}
	require.Positive(t, min(laterCount, secondaryCount, tailCount))
}

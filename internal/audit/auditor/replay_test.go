package auditor_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// newReplayFixture is countersigned up to an admission at height 11, and has a write of that party at height 12.
func newReplayFixture(t *testing.T) *fixture {
	dispute := newDispute(t)
	dispute.ApplyAction(proof.ConfigAction{RemoveParty: new(proof.PartyID(3))})
	dispute.ApplyAction(proof.ConfigAction{AdmitParty: new(prooftest.NewParty(4, 20, 1))})
	dispute.Countersign()
	dispute.CommitWrites(4, dispute.GetOffersSchema(), replaytest.NewInsert(dispute.GetOffersSchema(), audittest.NewOffer(5, 1, 1)...))
	dispute.SignCheckpoint()
	return dispute
}

func TestReplayReproducesDigestsWithAndWithoutQuorum(t *testing.T) {
	dispute := newReplayFixture(t)
	for _, query := range []audit.Query{{FromHeight: 1, Height: 12}, {FromHeight: 6, Height: 7}, {FromHeight: 11, Height: 12}, {FromHeight: 12, Height: 12}} {
		report, err := dispute.client.ReplayBatches(t.Context(), dispute.Genesis, query, nil)
		require.NoError(t, err)
		expected, err := dispute.Store.ResultRootAt(query.Height)
		require.NoError(t, err)
		require.Equal(t, expected, report.ResultRoot)
		require.Equal(t, proof.Height(11), report.CountersignedHeight)
	}

	unsigned := newFixture(t)
	unsigned.SignCheckpoint()
	report, err := unsigned.client.ReplayBatches(t.Context(), unsigned.Genesis, audit.Query{FromHeight: 1}, nil)
	require.NoError(t, err)
	require.Contains(t, report.Summary[len(report.Summary)-1], "from 1 on have no quorum")
}

type responseEdits map[string]func([]byte) []byte

// connectWithEdits returns a client whose responses pass through the edit for their path.
func (fixture *fixture) connectWithEdits(edits responseEdits) *auditor.Client {
	target, err := url.Parse(audittest.StartServer(fixture.t, fixture.prover, httpapi.Grant{}))
	require.NoError(fixture.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		edit := edits[response.Request.URL.Path]
		if edit == nil {
			return nil
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(edit(content)))
		return err
	}
	server := httptest.NewServer(proxy)
	fixture.t.Cleanup(server.Close)
	return newClient(fixture.t, fixture.Trust, server.URL)
}

func editPlan(t *testing.T, edit func(*audit.ReplayPlan)) func([]byte) []byte {
	return func(content []byte) []byte {
		plan, err := proof.ParseDocument[audit.ReplayPlan](content)
		require.NoError(t, err)
		edit(plan)
		return encodeJSON(t, plan)
	}
}

func editFirstRecord(t *testing.T, edit func(*audit.ReplayRecord)) func([]byte) []byte {
	return func(content []byte) []byte {
		payload, remainder, err := durable.DecodeRecord(content)
		require.NoError(t, err)
		record, err := audit.DecodeReplayRecord(payload)
		require.NoError(t, err)
		edit(&record)
		return append(durable.AppendRecord(nil, record.Append(nil)), remainder...)
	}
}

func TestReplayRejectsLyingVerifier(t *testing.T) {
	dispute, forked := newReplayFixture(t), newFixture(t)
	for forked.Store.Height() < 11 {
		forked.AppendBatch()
	}
	var forkedSnapshot bytes.Buffer
	require.NoError(t, statesync.WriteTransfer(t.Context(), &forkedSnapshot, forked.Store, statesync.Span{FirstHeight: 1, LastHeight: 5, RootHeight: 11}))
	forkedBatch, err := forked.Source.Ledger.ReadEncodedBatch(6)
	require.NoError(t, err)
	forked.AppendBatch()
	forkedCheckpoint := forked.SignCheckpoint()
	alterDigest := editFirstRecord(t, func(record *audit.ReplayRecord) { record.Result.StateDigest[0]++ })

	for _, test := range []struct {
		fromHeight          proof.Height
		path, expectedError string
		edit                func([]byte) []byte
	}{
		{6, audit.PathReplayBatches, "result at height=6", alterDigest},
		{12, audit.PathReplayBatches, "this verifier reports state digest", alterDigest},
		{6, audit.PathReplayBatches, "header at height=6", editFirstRecord(t, func(record *audit.ReplayRecord) { record.EncodedBatch = forkedBatch })},
		{6, audit.PathReplaySnapshot, "read snapshot", func([]byte) []byte { return forkedSnapshot.Bytes() }},
		{12, audit.PathReplayPlan, "are incomplete", editPlan(t, func(plan *audit.ReplayPlan) { plan.Changes = plan.Changes[:1] })},
		{12, audit.PathReplayPlan, "does not match the header", editPlan(t, func(plan *audit.ReplayPlan) { plan.Changes[1].Change = nil })},
		{12, audit.PathReplayPlan, "does not cover", editPlan(t, func(plan *audit.ReplayPlan) { plan.Height = 11 })},
		{12, audit.PathReplayPlan, "expected root", editPlan(t, func(plan *audit.ReplayPlan) { plan.Checkpoint.Checkpoint = forkedCheckpoint })},
	} {
		_, err := dispute.connectWithEdits(responseEdits{test.path: test.edit}).ReplayBatches(t.Context(), dispute.Genesis, audit.Query{FromHeight: test.fromHeight}, nil)
		requireRejected(t, err, test.expectedError)
	}
}

func TestReplayExposesLyingQuorum(t *testing.T) {
	fixture := newFixture(t)
	statement, wrong := fixture.Countersign().Statement, proof.ResultLeaf{Height: 1, StateDigest: proof.Hash{1}}
	statement.ResultRoot = wrong.Hash()
	client := fixture.connectWithEdits(responseEdits{
		audit.PathReplayBatches: editFirstRecord(t, func(record *audit.ReplayRecord) { record.Result.ResultLeaf = wrong }),
		audit.PathReplayPlan: editPlan(t, func(plan *audit.ReplayPlan) {
			plan.Statement.QuorumStatement = prooftest.SignStatement(fixture.History.Latest(), statement)
		}),
	})
	_, err := client.ReplayBatches(t.Context(), fixture.Genesis, audit.Query{FromHeight: 1}, nil)
	requireRejected(t, err, "a quorum countersigned state digest 0100")
}

func FuzzReplayRecordIsCanonical(f *testing.F) {
	f.Add((&audit.ReplayRecord{LogPath: []proof.Hash{{1}}, EncodedBatch: []byte{2}}).Append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		if record, err := audit.DecodeReplayRecord(input); err == nil {
			require.Equal(t, input, record.Append(nil))
		}
	})
}

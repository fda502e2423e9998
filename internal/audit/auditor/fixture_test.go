package auditor_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
)

const offers = audittest.OffersTable

type fixture struct {
	*audittest.Verifier
	t      testing.TB
	prover *audit.Prover
	client *auditor.Client
}

func newFixture(t testing.TB) *fixture {
	return connectFixture(t, audittest.New(t, audittest.Options{}))
}

func connectFixture(t testing.TB, verifier *audittest.Verifier) *fixture {
	created := &fixture{Verifier: verifier, t: t, prover: audit.NewProver(verifier.Source)}
	created.client = newClient(t, verifier.Trust, audittest.StartServer(t, created.prover, httpapi.Grant{}))
	return created
}

func newDispute(t testing.TB) *fixture {
	created := newFixture(t)
	created.RecordDispute()
	return created
}

func newClient(t testing.TB, trust *proof.Trust, url string) *auditor.Client {
	client, err := auditor.NewClient(trust, apiclient.Options{URL: url, Token: "test"})
	require.NoError(t, err)
	return client
}

// startLyingProver returns a function that sets the server's response to every request and returns its client.
func startLyingProver(t testing.TB, trust *proof.Trust) func(response []byte) *auditor.Client {
	var content atomic.Pointer[[]byte]
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = response.Write(*content.Load())
	}))
	t.Cleanup(server.Close)
	client := newClient(t, trust, server.URL)
	return func(response []byte) *auditor.Client {
		content.Store(&response)
		return client
	}
}

func (fixture *fixture) proveRows(query audit.Query) *claim.RowsDocument {
	document, err := fixture.prover.ProveRows(fixture.t.Context(), query)
	require.NoError(fixture.t, err, "%+v", query)
	return document
}

func (fixture *fixture) proveChanges(query audit.Query) *claim.ChangesDocument {
	document, err := fixture.prover.ProveChanges(fixture.t.Context(), query)
	require.NoError(fixture.t, err, "%+v", query)
	return document
}

func (fixture *fixture) verifyDocument(document any) *offline.Report {
	report, err := offline.VerifyDocument(fixture.Trust, encodeJSON(fixture.t, document))
	require.NoError(fixture.t, err)
	return report
}

func newKeyQuery(id int, height proof.Height) audit.Query {
	return audit.Query{Table: offers, Key: []string{fmt.Sprint(id)}, Height: height}
}

func encodeJSON(t testing.TB, value any) []byte {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return encoded
}

// formatOffer returns "ID PRICE", without the parts that values lacks.
func formatOffer(values offline.Values) string {
	var parts []string
	for _, name := range []string{"id", "price"} {
		if values[name] != nil {
			parts = append(parts, *values[name])
		}
	}
	return strings.Join(parts, " ")
}

func listOffers(report *offline.Report) (lines []string) {
	for _, values := range report.Rows {
		lines = append(lines, formatOffer(values))
	}
	return lines
}

func listChanges(report *offline.Report) (lines []string) {
	for _, change := range report.Changes {
		lines = append(lines, strings.TrimSpace(fmt.Sprintf("%d %s %s %s", change.Height, change.Party, change.Operation, formatOffer(change.Values))))
	}
	return lines
}

func requireRejected(t testing.TB, err error, expectedMessage string, context ...any) {
	t.Helper()
	require.True(t, auditor.IsVerificationFailure(err), "expected a verification failure, actual %v: %v", err, context)
	require.ErrorContains(t, err, expectedMessage)
}

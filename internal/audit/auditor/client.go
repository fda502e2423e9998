// Package auditor is the auditor's side of package audit: it requests proofs, verifies them with package
// offline, and checks that they answer the question asked.
package auditor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// IsVerificationFailure is offline.IsVerificationFailure, and also covers the snapshot of a replay.
func IsVerificationFailure(err error) bool {
	return offline.IsVerificationFailure(err) || errors.Is(err, state.ErrUnauthentic)
}

// Client requests proofs from a verifier that it does not trust. Each method verifies the response and
// checks that it answers the query.
type Client struct {
	// StallTimeout is apiclient.Client.StallTimeout.
	StallTimeout time.Duration
	// OmitsTrustedChanges requests proofs that lack the key changes of the pinned statement, and so verify only with a pin.
	OmitsTrustedChanges bool

	trust *proof.Trust
	// Exactly one of api and localProver is set.
	api         *apiclient.Client
	localProver *audit.Prover
	closeStores func() error
}

// NewClient validates the options for a verifier's HTTP address. It opens no connection.
func NewClient(trust *proof.Trust, options apiclient.Options) (*Client, error) {
	api, err := apiclient.New(options)
	if err != nil {
		return nil, err
	}
	return &Client{StallTimeout: api.StallTimeout, trust: trust, api: api}, nil
}

// responseBody turns an error trailer into a read error.
type responseBody struct{ response *http.Response }

func (body responseBody) Read(buffer []byte) (int, error) {
	count, err := body.response.Body.Read(buffer)
	if message := body.response.Trailer.Get(audit.ErrorTrailer); errors.Is(err, io.EOF) && message != "" {
		statusCode, _ := strconv.Atoi(body.response.Trailer.Get(audit.ErrorStatusTrailer)) // The previous release sends none.
		err = &apiclient.StatusError{StatusCode: cmp.Or(statusCode, http.StatusInternalServerError), Message: strings.Trim(message, `"`)}
	}
	return count, err
}

// sendQuery passes the body of a successful response to consume.
func (client *Client) sendQuery(ctx context.Context, path string, query audit.Query, consume func(io.Reader) error) (err error) {
	if client.OmitsTrustedChanges {
		query.KeyChangesAfter = client.trust.PinnedMembershipHash()
	}
	if client.localProver != nil {
		return client.runLocalQuery(ctx, path, query, consume)
	}
	encoded, err := json.Marshal(query)
	if err != nil {
		return err
	}
	api := *client.api
	api.StallTimeout = client.StallTimeout
	response, err := api.SendRequest(ctx, http.MethodPost, path, encoded)
	if refusal, isRefusal := errors.AsType[*apiclient.StatusError](err); isRefusal && refusal.StatusCode == http.StatusNotFound {
		return fmt.Errorf("that node does not serve proofs; use the HTTP address of a running verifier that has this release: %w", err)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	return consume(responseBody{response})
}

func (client *Client) fetchJSON(ctx context.Context, path string, query audit.Query) (content []byte, err error) {
	err = client.sendQuery(ctx, path, query, func(body io.Reader) error {
		content, err = offline.ReadDocument(body)
		return err
	})
	return content, err
}

// Answer is a verified document and its description.
type Answer struct {
	Document []byte
	Report   *offline.Report
}

func (client *Client) fetchAnswer(ctx context.Context, path string, query audit.Query, expectedType proof.DocumentType) (*Answer, error) {
	content, err := client.fetchJSON(ctx, path, query)
	if err != nil {
		return nil, err
	}
	report, err := offline.VerifyDocument(client.trust, content)
	switch {
	case err != nil:
	case report.Type != expectedType:
		err = newMismatchError("type", expectedType, report.Type)
	default:
		err = client.checkAnswer(&query, report)
	}
	if err != nil {
		return nil, err
	}
	return &Answer{content, report}, nil
}

// FetchStatement returns the verifier's newest quorum statement.
func (client *Client) FetchStatement(ctx context.Context) (*Answer, error) {
	return client.fetchAnswer(ctx, audit.PathStatement, audit.Query{}, proof.TypeStatement)
}

// FetchRows returns the proof of a row, its absence, or a complete key range.
func (client *Client) FetchRows(ctx context.Context, query audit.Query) (*Answer, error) {
	return client.fetchAnswer(ctx, audit.PathRows, query, claim.TypeRows)
}

// FetchChanges returns the proof of every change to a table or row in a range of heights.
func (client *Client) FetchChanges(ctx context.Context, query audit.Query) (*Answer, error) {
	return client.fetchAnswer(ctx, audit.PathChanges, query, claim.TypeChanges)
}

// FetchTables returns the last definition of each table name that the token covers.
func (client *Client) FetchTables(ctx context.Context, query audit.Query) (*Answer, error) {
	return client.fetchAnswer(ctx, audit.PathTables, query, claim.TypeTables)
}

// FetchTransactions returns the proof of every transaction in a range of heights.
func (client *Client) FetchTransactions(ctx context.Context, query audit.Query) (*Answer, error) {
	return client.fetchAnswer(ctx, audit.PathTransactions, query, claim.TypeTransactions)
}

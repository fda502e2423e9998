package proof_test

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestHeaderCommitsToEveryByteOfBatch(t *testing.T) {
	log := newTestLog(t, 1)
	expected := log.appendBatch(log.approveAction(log.newAdmission()), log.newSubmission("first", 2), log.newSubmission("empty", 0), log.newSubmission("last", 1))
	actual, err := proof.DecodeBatch(expected.Encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for offset := range expected.Encoded {
		edited := bytes.Clone(expected.Encoded)
		edited[offset] ^= 1
		if actual, err := proof.DecodeBatch(edited); err == nil {
			require.NotEqual(t, expected.Header.Hash(), actual.Header.Hash(), "offset=%d", offset)
		}
		_, err = proof.DecodeBatch(expected.Encoded[:offset])
		require.Error(t, err)
	}
}

func TestSignatureCoversEveryByteOfSubmission(t *testing.T) {
	log := newTestLog(t, 1)
	verify := func(encoded []byte) error {
		submission, err := proof.DecodeSubmission(encoded)
		if err == nil {
			_, err = submission.Verify(log.history.Latest())
		}
		return err
	}
	encoded := log.newSubmission("signed", 2).Encoded
	require.NoError(t, verify(encoded))
	for offset := range encoded {
		edited := bytes.Clone(encoded)
		edited[offset] ^= 1
		require.Error(t, verify(edited), "offset=%d", offset)
	}
	log.applyAction(log.newRecovery())
	require.ErrorIs(t, verify(encoded), proof.ErrInvalid, "a submission must not be valid in another epoch")
}

func TestSizeConstantsBoundTheLargestValues(t *testing.T) {
	transaction := proof.Transaction{
		Party: math.MaxUint32, Expiry: math.MinInt64, Body: make([]byte, 1<<21),
		User: strings.Repeat("u", proof.MaxUserBytes), IdempotencyKey: make([]byte, proof.MaxIdempotencyKeyBytes),
	}
	require.NoError(t, transaction.Validate())
	enclosing := proof.Submission{Transactions: []proof.Transaction{transaction}}
	require.Equal(t, len(enclosing.Append(nil))-len(new(proof.Submission).Append(nil)), transaction.EncodedSize())
	require.Less(t, transaction.EncodedSize()-len(transaction.Body), proof.TransactionOverheadBytes)

	submission := proof.Submission{Node: math.MaxUint32, Sequence: math.MaxUint64, PreviousIncarnation: math.MaxUint64, SignedTime: math.MinInt64, Probe: proof.Hash{1}}
	require.Less(t, len(submission.Append(nil))+4, proof.SubmissionOverheadBytes)

	expected := proof.Header{
		FormatVersion: 1, Epoch: math.MaxUint64, Term: math.MaxUint64, Height: math.MaxUint64, Timestamp: math.MinInt64,
		FirstPosition: math.MaxUint64, TransactionCount: math.MaxUint32, SubmissionCount: math.MaxUint32, ConfigChangeHash: proof.Hash{1},
	}
	require.LessOrEqual(t, len(expected.Append(nil)), proof.MaxHeaderBytes)
	actual, err := proof.DecodeHeader(expected.Append(nil))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// A submission that the log admits but that makes its batch undecodable would halt every node.
func TestBatchOfSmallestSubmissionsDecodes(t *testing.T) {
	membership := newTestLog(t, 0).history.Latest()
	submission := proof.Submission{Transactions: make([]proof.Transaction, 100)}
	submission.Sign(membership, prooftest.DeriveKey("unknown"))
	decoded, err := proof.DecodeSubmission(submission.Encoded)
	require.NoError(t, err)
	_, err = proof.DecodeBatch(proof.NewBatch(membership, nil, 1, 0, []proof.Submission{decoded, decoded}, nil).Encoded)
	require.NoError(t, err)
}

func TestNewerFormatsAreRefused(t *testing.T) {
	_, err := proof.DecodeBatch([]byte{proof.FormatVersion + 1})
	require.ErrorIs(t, err, proof.ErrUnsupportedVersion)
	_, err = proof.DecodeSubmission([]byte{proof.FormatVersion + 1})
	require.ErrorIs(t, err, proof.ErrUnsupportedVersion)
	_, err = proof.ParseGenesis([]byte(`{"version":99, "added": true}`))
	require.ErrorIs(t, err, proof.ErrUnsupportedVersion)
}

func TestVerifyLinkChecksEachField(t *testing.T) {
	log := newTestLog(t, 3)
	membership, previous := log.history.Latest(), &log.batches[1].Header
	require.NoError(t, log.batches[0].Header.VerifyLink(membership, nil))
	require.NoError(t, log.batches[2].Header.VerifyLink(membership, previous))
	for field, edit := range map[string]func(*proof.Header){
		"height":         func(header *proof.Header) { header.Height++ },
		"previous_hash":  func(header *proof.Header) { header.PreviousHash[0]++ },
		"first_position": func(header *proof.Header) { header.FirstPosition += 1 << 32 },
		"format_version": func(header *proof.Header) { header.FormatVersion-- },
		"epoch":          func(header *proof.Header) { header.Epoch++ },
		"term":           func(header *proof.Header) { header.Term-- },
		"timestamp":      func(header *proof.Header) { header.Timestamp = previous.Timestamp - 1 },
	} {
		header := log.batches[2].Header
		edit(&header)
		require.ErrorContains(t, header.VerifyLink(membership, previous), "expected "+field)
	}
}

func TestIntervalBoundaries(t *testing.T) {
	limits := proof.DefaultLimits()
	open := proof.Header{Height: 5, Timestamp: 250_000, FirstPosition: 1, TransactionCount: uint32(limits.IntervalTransactions) - 1, SubmissionCount: 1}
	require.False(t, limits.EndsInterval(&open))
	require.False(t, limits.StartsInterval(&open, &proof.Header{Timestamp: 499_999}))
	require.True(t, limits.StartsInterval(&open, &proof.Header{Timestamp: 500_000}))
	for reason, edit := range map[string]func(*proof.Header){
		"empty batch":          func(header *proof.Header) { header.SubmissionCount, header.TransactionCount = 0, 0 },
		"configuration change": func(header *proof.Header) { header.ConfigChangeHash[0] = 1 },
		"batch limit":          func(header *proof.Header) { header.Height = proof.Height(limits.IntervalBatches) },
		"transaction limit":    func(header *proof.Header) { header.TransactionCount++ },
	} {
		header := open
		edit(&header)
		require.True(t, limits.EndsInterval(&header), reason)
	}
}

func TestDecodingDoesNotAllocatePerTransaction(t *testing.T) {
	log := newTestLog(t, 0)
	countAllocations := func(transactionCount int) float64 {
		encoded := log.appendBatch(nil, log.newSubmission("first", transactionCount), log.newSubmission("second", transactionCount)).Encoded
		return testing.AllocsPerRun(20, func() {
			_, err := proof.DecodeBatch(encoded)
			require.NoError(t, err)
		})
	}
	require.Equal(t, countAllocations(2), countAllocations(200))
}

func FuzzAcceptedEncodingsAreCanonical(f *testing.F) {
	log := newLogWithKeyChanges(f)
	for _, action := range []proof.ConfigAction{
		log.newAdmission(), log.newRecovery(), {RemoveParty: new(proof.PartyID(1))}, {SetLimits: new(proof.DefaultLimits())},
		{ActivateFormat: new(uint32(proof.FormatVersion + 1))}, {SetAdminKey: &proof.PartyAdminKey{Party: 1, AdminKey: proof.PublicKey{2}}},
	} {
		f.Add(log.approveAction(action).Append(nil))
	}
	for _, batch := range log.batches {
		f.Add(batch.Encoded)
	}
	version := proof.Version{Key: []byte{1}, Row: []byte{2}, Height: 3, Position: 1 << 40, Previous: 1 << 33, HasPrevious: true, Columns: 1 << 63}
	for _, seed := range [][]byte{
		log.batches[0].Submissions[0].Encoded, log.signCheckpoint().Append(nil), log.signStatement().Append(nil),
		log.outcomes[0][1].Append(nil), version.Append(nil),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if batch, err := proof.DecodeBatch(input); err == nil {
			encoded := batch.Header.Append(nil)
			for _, submission := range batch.Submissions {
				encoded = submission.Append(encoded)
			}
			if batch.ConfigChange != nil {
				encoded = batch.ConfigChange.Append(encoded)
			}
			require.Equal(t, input, encoded)
		}
		if submission, err := proof.DecodeSubmission(input); err == nil {
			require.Equal(t, input, submission.Append(nil))
			_, err = proof.DecodeBatch(proof.NewBatch(log.history.Latest(), nil, 1, 0, []proof.Submission{submission}, nil).Encoded)
			require.NoError(t, err)
		}
		if change, err := proof.DecodeConfigChange(input); err == nil {
			require.Equal(t, input, change.Append(nil))
			if _, err := log.history.Latest().Preview(change); err == nil {
				var parsed proof.ConfigChange
				require.NoError(t, proof.UnmarshalStrict(encodeJSON(t, change), &parsed))
				require.Equal(t, change.Hash(), parsed.Hash())
			}
		}
		requireCanonical(t, input, proof.ReadCheckpoint, (*proof.Checkpoint).Append)
		requireCanonical(t, input, proof.ReadQuorumStatement, (*proof.QuorumStatement).Append)
		requireCanonical(t, input, proof.ReadCountersignature, (*proof.Countersignature).Append)
		requireCanonical(t, input, proof.ReadOutcome, (*proof.Outcome).Append)
		requireCanonical(t, input, proof.ReadVersion, (*proof.Version).Append)
		requireCanonical(t, input, proof.ReadTableSummary, (*proof.TableSummary).Append)
		requireCanonical(t, input, proof.ReadResultLeaf, (*proof.ResultLeaf).Append)
	})
}

func requireCanonical[T any](t *testing.T, input []byte, read func(*canon.Reader) T, encode func(*T, []byte) []byte) {
	reader := canon.NewReader(input)
	if value := read(&reader); reader.Finish() == nil {
		require.Equal(t, input, encode(&value, nil))
	}
}

func BenchmarkDecodeBatch(b *testing.B) {
	const submissionCount, transactionsPerSubmission = 12, 8
	log := newTestLog(b, 0)
	var submissions []proof.Submission
	for range submissionCount {
		submissions = append(submissions, log.newSubmission("benchmark", transactionsPerSubmission))
	}
	encoded := log.appendBatch(nil, submissions...).Encoded
	b.ReportAllocs()
	for b.Loop() {
		_, err := proof.DecodeBatch(encoded)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*submissionCount*transactionsPerSubmission), "ns/transaction")
}

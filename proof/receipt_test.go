package proof_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestEveryReceiptVerifies(t *testing.T) {
	log := newTestLog(t, 3)
	log.appendBatch(nil, log.newSubmission("single", 1))
	trust := log.history.NewTrust()
	for _, isCountersigned := range []bool{false, true} {
		for _, batch := range log.batches {
			source := log.newReceiptSource(batch.Header.Height, isCountersigned)
			for index, expectedHash := range batch.TransactionHashes {
				encoded := encodeReceipt(t, source, index)
				require.Equal(t, string(encodeJSON(t, parseDocument[proof.Receipt](t, encoded))), string(encoded))
				var reordered map[string]json.RawMessage
				require.NoError(t, json.Unmarshal(encoded, &reordered))
				indented, err := json.MarshalIndent(reordered, "", "  ")
				require.NoError(t, err)
				for _, content := range [][]byte{encoded, indented} {
					actual, err := trust.VerifyReceipt(content)
					require.NoError(t, err)
					require.Equal(t, expectedHash, actual.TransactionHash)
					require.Equal(t, batch.Header.FirstPosition+proof.Position(index), actual.Position)
					require.Equal(t, source.Outcomes[index].Hash(), actual.Outcome.Hash())
					require.Equal(t, log.getResult(batch.Header.Height), actual.Result)
					require.Equal(t, isCountersigned, actual.Statement != nil)
				}
			}
		}
	}
}

func newLogWithKeyChanges(t testing.TB) *testLog {
	log := newTestLog(t, 2)
	log.applyAction(log.newLogReplacement(0))
	log.applyAction(log.newRotation(0))
	log.appendBatch(nil)
	return log
}

func TestEveryEditOfReceiptFails(t *testing.T) {
	for _, log := range []*testLog{newTestLog(t, 3), newLogWithKeyChanges(t)} {
		trust := log.history.NewTrust()
		for _, isCountersigned := range []bool{false, true} {
			for index := range 2 {
				requireEveryEditFails(t, encodeReceipt(t, log.newReceiptSource(2, isCountersigned), index), func(content []byte) error {
					_, err := trust.VerifyReceipt(content)
					return err
				})
			}
		}
	}
}

func TestEveryChangedByteFailsWithWarmCache(t *testing.T) {
	log := newTestLog(t, 3)
	trust, encoded := log.history.NewTrust(), encodeReceipt(t, log.newReceiptSource(2, false), 2)
	_, err := trust.VerifyReceipt(encoded)
	require.NoError(t, err)
	for offset := range encoded {
		for _, mask := range []byte{0x01, 0x20} {
			edited := bytes.Clone(encoded)
			edited[offset] ^= mask
			_, err := trust.VerifyReceipt(edited)
			require.Error(t, err, "offset=%d mask=%#x", offset, mask)
		}
	}
}

func TestMisleadingReceiptsFail(t *testing.T) {
	log := newTestLog(t, 1)
	trust, aborted := log.history.NewTrust(), string(encodeReceipt(t, log.newReceiptSource(1, false), 1))
	forged := parseDocument[proof.Receipt](t, []byte(aborted))
	forged.Outcome, forged.Abort = proof.StatusCommitted, nil
	for expectedError, content := range map[string]string{
		`duplicate member "outcome"`:    `{"outcome":"committed",` + aborted[1:],
		`member "Outcome" is unknown`:   `{"Outcome":"committed",` + aborted[1:],
		`contradicts the member`:        strings.Replace(aborted, `"aborted"`, `"committed"`, 1),
		`signature does not match`:      string(encodeJSON(t, forged)),
		`after top-level value`:         aborted + aborted,
		`has version=99`:                strings.Replace(aborted, `"version":1`, `"version":99,"added":1`, 1),
		`with the members "type" and "`: `{}`,
	} {
		_, err := trust.VerifyReceipt([]byte(content))
		require.ErrorContains(t, err, expectedError)
	}
}

func TestReceiptOfAnotherNetworkWithSameKeysFails(t *testing.T) {
	log, genesis := newTestLog(t, 2), prooftest.NewGenesis(3, 1, 3)
	genesis.Name = "other"
	trust, err := proof.NewTrust(genesis)
	require.NoError(t, err)
	receipt := parseDocument[proof.Receipt](t, encodeReceipt(t, log.newReceiptSource(2, false), 0))
	_, err = receipt.Verify(trust)
	require.ErrorContains(t, err, "belongs to network")
	receipt.NetworkID = trust.NetworkID()
	_, err = receipt.Verify(trust)
	require.ErrorContains(t, err, "signature does not match")
}

func TestConcurrentReceiptsShareOneVerification(t *testing.T) {
	log := newTestLog(t, 1)
	trust, encoded := log.history.NewTrust(), encodeReceipt(t, log.newReceiptSource(1, false), 0)
	var receipts [16]proof.VerifiedReceipt
	var group errgroup.Group
	for index := range receipts {
		group.Go(func() (err error) {
			receipts[index], err = trust.VerifyReceipt(encoded)
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, receipt := range receipts {
		require.Same(t, receipts[0].VerifiedBatch, receipt.VerifiedBatch)
	}
}

func TestCommittedReceiptsDoNotAllocate(t *testing.T) {
	log := newTestLog(t, 1)
	builder, err := proof.NewReceiptBuilder(log.newReceiptSource(1, false))
	require.NoError(t, err)
	trust, buffer := log.history.NewTrust(), make([]byte, 0, 4096)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		if buffer, err = builder.Append(buffer[:0], 3); err == nil {
			_, err = trust.VerifyReceipt(buffer)
		}
	}))
	require.NoError(t, err)
}

func FuzzFastAndGeneralReceiptPathsAgree(f *testing.F) {
	log := newLogWithKeyChanges(f)
	trust := log.history.NewTrust()
	for index := range 3 {
		f.Add(encodeReceipt(f, log.newReceiptSource(1, index == 2), index))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		var expected proof.VerifiedReceipt
		receipt, expectedErr := proof.ParseDocument[proof.Receipt](content)
		if expectedErr == nil {
			expected, expectedErr = receipt.Verify(trust)
		}
		actual, actualErr := trust.VerifyReceipt(content)
		require.Equal(t, expectedErr == nil, actualErr == nil)
		require.Equal(t, expected, actual)
	})
}

func BenchmarkReceipt(b *testing.B) {
	log := newTestLog(b, 1023)
	log.appendBatch(nil, log.newSubmission("benchmark", 128))
	source := log.newReceiptSource(log.getHeight(), false)
	builder, err := proof.NewReceiptBuilder(source)
	require.NoError(b, err)
	trust, encoded, buffer := log.history.NewTrust(), encodeReceipt(b, source, 77), []byte(nil)
	run := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				operation()
			}
			require.NoError(b, err)
			b.ReportMetric(float64(len(encoded)), "receipt-bytes")
		})
	}
	parsed := parseDocument[proof.Receipt](b, encoded)
	run("NewBuilder", func() { _, err = proof.NewReceiptBuilder(source) })
	run("Append", func() { buffer, err = builder.Append(buffer[:0], parsed.Position) })
	run("MarshalWithReflection", func() { _, err = json.Marshal(parsed) })
	run("VerifyCached", func() { _, err = trust.VerifyReceipt(encoded) })
	run("VerifyUncached", func() { _, err = log.history.NewTrust().VerifyReceipt(encoded) })
}

type damagedTree struct{ merkle.NodeReader }

func (tree damagedTree) ReadNode(level uint8, index uint64) (proof.Hash, error) {
	hash, err := tree.NodeReader.ReadNode(level, index)
	hash[0] ^= 1
	return hash, err
}

func TestNoReceiptIsBuiltFromADamagedTree(t *testing.T) {
	for _, damage := range []func(*proof.ReceiptSource){
		func(source *proof.ReceiptSource) { source.LogTree = damagedTree{source.LogTree} },
		func(source *proof.ReceiptSource) { source.ResultTree = damagedTree{source.ResultTree} },
	} {
		source := newTestLog(t, 3).newReceiptSource(1, true)
		damage(&source)
		_, err := proof.NewReceiptBuilder(source)
		require.ErrorIs(t, err, proof.ErrInvalid)
	}
}

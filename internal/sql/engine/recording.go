package engine

import (
	"context"
	"crypto/rand"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// A transaction can be retried if it has at most maxRetriedStatements, with maxRecordedBytes of parameters and random values.
	maxRetriedStatements = 64
	maxRecordedBytes     = 64 << 10
	parameterSize        = 40
	// maxRecordedStatements bounds those that an abort can quote.
	maxRecordedStatements = 512
)

// recording holds what is needed to name the statements of a read-write transaction, and to run them again with the same inputs.
// It implements dml.AutoIncrementAllocator, and io.Reader for random values.
type recording struct {
	dml.AutoIncrementAllocator
	statements []recordedStatement
	// current is the running statement. nextID and nextRandomByte are its attempt's indexes in generatedIDs and randomBytes.
	current                *recordedStatement
	nextID, nextRandomByte int
	// parameters and parameterBytes store the statements' parameters.
	parameters     []scalar.Parameter
	parameterBytes []byte
	// randomMutex protects size and the random bytes from the workers of a parallel scan.
	randomMutex sync.Mutex
	size        int

	allowsRetry, isRetrying bool
}

type recordedStatement struct {
	text      string
	startTime time.Time
	// previous are the results of the statement before.
	previous     statementResults
	generatedIDs []generatedRange
	randomBytes  []byte

	// The remaining fields are set only while recording.allowsRetry.
	cached                         *statement
	parameters, repeatedParameters []scalar.Parameter
	repeatedRowCount               int
	// checksum covers everything that the client received, except the height.
	checksum uint64
}

type generatedRange struct {
	tableID      table.ID
	first, count uint64
}

var recordingPool = sync.Pool{New: func() any { return new(recording) }}

// beginRecord starts the record of a statement that runs in a read-write transaction.
func (session *Session) beginRecord(isAutocommit bool) {
	if session.recording == nil {
		session.recording = recordingPool.Get().(*recording)
		session.recording.AutoIncrementAllocator, session.recording.allowsRetry = session.engine.node, !isAutocommit
	}
	recorded, text := session.recording, session.process.text
	if recorded.isRetrying {
		return
	}
	if len(text) > 4*clienterror.MaxQuotedLength {
		text = strings.Clone(text[:4*clienterror.MaxQuotedLength])
	}
	added := recordedStatement{text: text, startTime: session.process.startTime, previous: session.statementResults}
	recorded.statements = append(recorded.statements[:min(len(recorded.statements), maxRecordedStatements)], added)
	recorded.current = &recorded.statements[len(recorded.statements)-1]
}

// completeRecord adds the inputs and the result of a query or a write, unless it failed with err.
func (execution *execution) completeRecord(cached *statement, err error) {
	session, arguments := execution.session, &execution.template
	if recorded := session.recording; err == nil && session.allowsRetry() {
		current := recorded.current
		current.cached, current.checksum = cached, execution.finishChecksum()
		current.parameters, current.repeatedParameters = recorded.copyParameters(arguments.Parameters), recorded.copyParameters(arguments.RepeatedParameters)
		current.repeatedRowCount = arguments.RepeatedRowCount
		recorded.allowsRetry = len(recorded.statements) <= maxRetriedStatements && recorded.size <= maxRecordedBytes
	}
}

// copyParameters stops at maxRecordedBytes.
func (recorded *recording) copyParameters(parameters []scalar.Parameter) []scalar.Parameter {
	start := len(recorded.parameters)
	for _, parameter := range parameters {
		recorded.size += parameterSize + len(parameter.Value.Text())
		if recorded.size > maxRecordedBytes {
			break
		}
		// A string aliases the connection's input buffer.
		if parameter.Value.Kind() == table.KindString {
			offset := len(recorded.parameterBytes)
			recorded.parameterBytes = append(recorded.parameterBytes, parameter.Value.Text()...)
			parameter.Value = table.NewBytes(recorded.parameterBytes[offset:])
		}
		recorded.parameters = append(recorded.parameters, parameter)
	}
	return recorded.parameters[start:]
}

func (control *transactionControl) allowsRetry() bool {
	return control.recording != nil && control.recording.allowsRetry
}

// forbidRetry is called for a statement whose effects a retry would not repeat.
func (control *transactionControl) forbidRetry() {
	if control.recording != nil {
		control.recording.allowsRetry = false
	}
}

func (control *transactionControl) releaseRecording() {
	if recorded := control.recording; recorded != nil {
		*recorded = recording{
			statements: slices.Delete(recorded.statements, 0, len(recorded.statements)),
			parameters: slices.Delete(recorded.parameters, 0, len(recorded.parameters)), parameterBytes: recorded.parameterBytes[:0],
		}
		recordingPool.Put(recorded)
		control.recording = nil
	}
}

// rewindInputs gives an attempt at the current statement the time, random values and generated IDs of the earlier ones. recorded may be nil.
func (recorded *recording) rewindInputs(statement *scalar.Statement) {
	statement.Random = nil
	if recorded != nil {
		statement.Now, statement.Random = recorded.current.startTime, recorded
		recorded.nextID, recorded.nextRandomByte = 0, 0
	}
}

func (recorded *recording) Read(buffer []byte) (int, error) {
	recorded.randomMutex.Lock()
	defer recorded.randomMutex.Unlock()
	current := recorded.current
	remainder := buffer[copy(buffer, current.randomBytes[recorded.nextRandomByte:]):]
	rand.Read(remainder)
	recorded.size += len(remainder)
	if recorded.size <= maxRecordedBytes {
		current.randomBytes = append(current.randomBytes, remainder...)
	}
	recorded.nextRandomByte = min(recorded.nextRandomByte+len(buffer), len(current.randomBytes))
	return len(buffer), nil
}

func (recorded *recording) AllocateAutoIncrement(ctx context.Context, id table.ID, count uint64) (uint64, error) {
	current, index := recorded.current, recorded.nextID
	if index == len(current.generatedIDs) || current.generatedIDs[index].tableID != id || current.generatedIDs[index].count != count {
		first, err := recorded.AutoIncrementAllocator.AllocateAutoIncrement(ctx, id, count)
		if err != nil {
			return 0, err
		}
		current.generatedIDs = append(current.generatedIDs[:index], generatedRange{tableID: id, first: first, count: count})
	}
	recorded.nextID++
	return current.generatedIDs[index].first, nil
}

var checksumSeed = maphash.MakeSeed()

func (execution *execution) addToChecksum(values ...table.Value) {
	type checksumInput struct {
		previous uint64
		value    table.Value
	}
	if execution.session.allowsRetry() {
		for _, value := range values {
			execution.checksum = maphash.Comparable(checksumSeed, checksumInput{execution.checksum, value})
		}
	}
}

func (execution *execution) finishChecksum() uint64 {
	return execution.checksum + uint64(len(execution.session.warnings))
}

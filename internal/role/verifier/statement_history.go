package verifier

import (
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const statementHistoryFileName = "earlier-quorum-statements"

// statementHistory keeps earlier quorum statements, whose spacing grows with their age. When a fork recovery
// abandons the newest, one of them anchors proofs until a quorum signs again. It is safe for concurrent use.
type statementHistory struct {
	mutex      sync.Mutex
	statements []proof.QuorumStatement // in ascending order of height
}

func (history *statementHistory) addStatement(statement proof.QuorumStatement) {
	// A gap that a removal leaves is at most the distance from the newest statement divided by gapDivisor.
	const gapDivisor = 4
	history.mutex.Lock()
	defer history.mutex.Unlock()
	statements := slices.DeleteFunc(history.statements, func(kept proof.QuorumStatement) bool { return kept.LastHeight >= statement.LastHeight })
	statements = append(statements, statement)
	for index := len(statements) - 2; index > 0; index-- {
		if previous, next := statements[index-1].LastHeight, statements[index+1].LastHeight; next-previous <= (statement.LastHeight-next)/gapDivisor {
			statements = slices.Delete(statements, index, index+1)
		}
	}
	history.statements = statements
}

func (history *statementHistory) saveStatements(runtime *node.Runtime) error {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	var content []byte
	for index := range history.statements {
		content = history.statements[index].Append(content)
	}
	return statementFormat.WriteFile(runtime.FS, runtime.GetDataPath(statementHistoryFileName), content)
}

// readStatements returns nothing for a missing or damaged file, because gossip forms new statements.
func readStatements(runtime *node.Runtime, fileName string) (statements []proof.QuorumStatement, _ error) {
	content, err := statementFormat.ReadFile(runtime.FS, runtime.GetDataPath(fileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrCorrupt) {
		return nil, nil
	}
	for reader := canon.NewReader(content); reader.Err() == nil && reader.Remaining() > 0; {
		if statement := proof.ReadQuorumStatement(&reader); reader.Err() == nil {
			statements = append(statements, statement)
		}
	}
	return statements, err
}

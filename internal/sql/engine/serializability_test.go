package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest/querygen"
)

// generatedWorkload has no AUTO_INCREMENT column, because its values depend on the order of execution.
type generatedWorkload struct {
	schema, contentQueries []string
	generateStatement      func(isWrite bool) observedStatement
}

type observedStatement struct {
	text      string
	arguments []any
	result    string
}

func newKeyedWorkload(random *rand.Rand) (workload generatedWorkload) {
	for _, definition := range differentialSchema {
		workload.schema = append(workload.schema, strings.Replace(definition, "AUTO_INCREMENT", "DEFAULT 9", 1))
		workload.contentQueries = append(workload.contentQueries, "SELECT * FROM "+strings.Fields(definition)[2])
	}
	workload.generateStatement = func(isWrite bool) observedStatement {
		generator, symbols := generator{random: random}, []string{"<statement>", "<lookup>"}
		if isWrite {
			symbols = []string{"<insert>", "<update>", "<update>", "<lookup>", "<merge>", "<other>"}
		}
		text := generator.expandSymbol(symbols[random.IntN(len(symbols))])
		return observedStatement{text: text, arguments: generator.arguments}
	}
	return workload
}

func newQueryWorkload(random *rand.Rand) generatedWorkload {
	generator := querygen.New(random.Uint64())
	generator.AvoidsMySQLDefects = true // CREATE VIEW cannot expand * over a correlated derived table.
	schema := generator.GenerateSchema(true)
	generator.AvoidsMySQLDefects = false
	return generatedWorkload{schema, []string{querygen.FormatContentQuery()}, func(isWrite bool) observedStatement {
		if isWrite {
			return observedStatement{text: generator.GenerateWrite()}
		}
		text, _ := generator.GenerateQuery()
		return observedStatement{text: "SELECT * FROM (" + text + ") AS result"}
	}}
}

// drawStatement omits the statements that control a transaction, or depend on the session's earlier ones.
func (workload generatedWorkload) drawStatement(isWrite bool) observedStatement {
	for {
		statement := workload.generateStatement(isWrite)
		if verb, _, _ := strings.Cut(statement.text, " "); slices.Contains([]string{"INSERT", "REPLACE", "UPDATE"}, verb) || strings.Contains(statement.text, " FROM ") {
			return statement
		}
	}
}

// observeStatement ignores the order of rows and the case of strings, which can depend on the plan.
func (client *client) observeStatement(statement observedStatement) observedStatement {
	rows := strings.Split(strings.ToLower(client.runStatement(statement.text, statement.arguments...)), " | ")
	slices.Sort(rows)
	statement.result = strings.Join(rows, " | ")
	return statement
}

// Another session commits between the statements of a transaction. If the transaction commits too, running it last and
// alone on a second network must give the same results and rows.
func TestGeneratedTransactionsAreSerializable(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			workload := []func(*rand.Rand) generatedWorkload{newKeyedWorkload, newQueryWorkload}[seed%2](random)
			parameters := fmt.Sprintf("interpolateParams=true&ledger_publish_conditions=%d&clientFoundRows=%t", seed/2%2, seed/4%2 == 0)
			schema := append(workload.schema, "CREATE TABLE rounds (id INT PRIMARY KEY)")
			origin := startServer(t, sqltest.NewNetwork(t, nil), true).connectClient(parameters, schema...)
			serial := startServer(t, sqltest.NewNetwork(t, nil), true).connectClient(parameters, schema...)
			concurrent, outcomeCounts := origin.connectClient(parameters), map[string]int{}
			const roundCount = 150
			for round := range roundCount {
				var own, serialOrder []observedStatement
				origin.requireResult("affected 0", "BEGIN")
				for range 1 + random.IntN(4) {
					own = append(own, origin.observeStatement(workload.drawStatement(random.IntN(3) == 0)))
					for range random.IntN(4) {
						serialOrder = append(serialOrder, concurrent.observeStatement(workload.drawStatement(true)))
					}
				}
				origin.requireResult("affected 1", "INSERT INTO rounds VALUES (?)", round)
				commit := origin.observeStatement(observedStatement{text: "COMMIT"})
				outcomeCounts[commit.result]++
				if commit.result == "affected 0" {
					serialOrder = slices.Concat(serialOrder, []observedStatement{{text: "BEGIN", result: "affected 0"}}, own, []observedStatement{commit})
				}
				for _, query := range workload.contentQueries {
					serialOrder = append(serialOrder, origin.observeStatement(observedStatement{text: query}))
				}
				for _, actual := range serialOrder {
					require.Equal(t, serial.observeStatement(actual), actual, "round=%d: %v", round, serialOrder)
				}
			}
			t.Log(outcomeCounts)
			require.Positive(t, min(outcomeCounts["affected 0"], outcomeCounts["error 1213"]))
		})
	}
}

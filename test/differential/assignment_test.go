package differential

import (
	"database/sql"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// differentAssignments matches conversions that MySQL refuses although VinterDB loses nothing, or that it performs
// differently for a column than for an expression. VinterDB also refuses empty text as a TIME.
var differentAssignments = regexp.MustCompile(`^c_((int|long|unsigned) = c_date|(unsigned|bit) = c_decimal|(varchar|binary) = c_bit|timestamp = c_datetime|` +
	`time = (c_varchar|c_binary|c_set|''|'.*T.*')|year = (c_(decimal|float|double|date.*|time.*)|TIME .*)|bit = c_time|json = c_binary)$`)

// compareAssignments stores every sample value in a column of every type. Either both servers refuse it or both store the same value.
func compareAssignments(t *testing.T, socket string) {
	servers := newSampleComparison(t, socket)
	columns, literals := expandTemplate("<->")
	for _, column := range sampleColumns {
		for _, value := range append(columns, literals...) {
			assignment := column.name + " = " + value
			expected, actual := tryAssignment(t, servers.reference, column.name, assignment), tryAssignment(t, servers.variants[0].db, column.name, assignment)
			if expected != actual && !differentAssignments.MatchString(assignment) {
				t.Errorf("%s: expected %s, actual %s", assignment, expected, actual)
			}
		}
	}
}

// tryAssignment returns what each row stores, and rolls it back.
func tryAssignment(t *testing.T, db *sql.DB, column, assignment string) string {
	sqltest.ExecuteAll(t, db, "BEGIN")
	defer sqltest.ExecuteAll(t, db, "ROLLBACK")
	var stored []string
	for id := range sampleRowCount - 1 {
		where := fmt.Sprint(" WHERE id = ", id)
		if _, err := db.Exec("UPDATE samples SET " + assignment + where); err != nil {
			stored = append(stored, "error")
		} else {
			cells, err := readCells(db, "SELECT "+column+" FROM samples"+where)
			require.NoError(t, err)
			stored = append(stored, cells[0].String())
		}
		if !strings.Contains(assignment, "= c_") {
			break
		}
	}
	return strings.Join(stored, " ")
}

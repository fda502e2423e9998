package engine

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
)

// A table's owner writes its defaults, and each inserting session publishes their values. A new session function fails this test until it is classified.
func TestDefaultsRefuseEveryPrivateSessionFunction(t *testing.T) {
	permittedNames := slices.Concat(publicFunctions, strings.Fields("current_user session_user system_user user connection_id"))
	for key := range sessionFunctions {
		call := key.name + "(" + strings.TrimPrefix(strings.Repeat(",'a'", key.argumentCount), ",") + ")"
		if _, err := ddl.ParseDefault(call); slices.Contains(permittedNames, key.name) {
			assert.NoError(t, err, call)
		} else {
			assert.ErrorContains(t, err, "in a default", call)
		}
	}
}

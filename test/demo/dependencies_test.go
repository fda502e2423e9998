package demo_test

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
)

func TestNodeExecutableExcludesTheDishonestLog(t *testing.T) {
	importsDishonestLog := func(pattern string) bool {
		output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", pattern).Output()
		require.NoError(t, err)
		return strings.Contains(string(output), "/internal/dev/dishonest\n")
	}
	for _, role := range []string{"ordering", "replica", "verifier"} {
		require.False(t, importsDishonestLog("../../internal/role/"+role), role)
	}
	var violation error
	if importsDishonestLog("../../cmd/vinterdb") {
		violation = errors.New("cmd/vinterdb links internal/dev/dishonest")
	}
	bugtest.ExpectFailure(t, "journal/bugs/executable-links-dishonest-log.md", violation)
}

package demo_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeExecutableExcludesTheDishonestLog(t *testing.T) {
	for name, expected := range map[string]bool{"vinterdb": false, "vinterdb-audit": false, "vinterdb-demo": true} {
		output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../cmd/"+name).Output()
		require.NoError(t, err)
		require.Equal(t, expected, strings.Contains(string(output), "/internal/dev/dishonest\n"), name)
	}
}

package clustertest

import (
	"os"
	"os/exec"
	"testing"
)

// RequireDependency ends t if err, the result of looking for an external program or library, is
// not nil. The test is skipped, except that it fails if the environment has CI=true.
func RequireDependency(t testing.TB, name string, err error) {
	t.Helper()
	if err == nil {
		return
	}
	end := t.Skipf
	if os.Getenv("CI") == "true" {
		end = t.Fatalf
	}
	end("%s is not installed (%v); run scripts/install-test-dependencies.sh", name, err)
}

// RequireProgram returns the path of an executable, under the rules of RequireDependency.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	RequireDependency(t, name, err)
	return path
}

// Package bugtest marks the tests of open bugs as expected to fail.
package bugtest

import "testing"

// ExpectFailure passes while the bug in journalPath exists. violation describes the wrong behavior that the test
// observed, and is nil if the behavior was right. The test reports a failure of its own setup in the usual way.
func ExpectFailure(t testing.TB, journalPath string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("the bug in %s is gone: assert the right behavior, and remove the bug from the known issues", journalPath)
	}
	t.Logf("expected failure (%s): %v", journalPath, violation)
}

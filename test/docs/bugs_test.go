package docs_test

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const bugDirectory = "journal/bugs/"

var (
	bugStatusPattern = regexp.MustCompile(`(?m)^- \*\*Status:\*\* (fixed|partly fixed|open|not a bug)`)
	testNamePattern  = regexp.MustCompile("`(Test[A-Z]\\w*)")
)

func TestBugEntriesNameExistingTests(t *testing.T) {
	sources := strings.Join(slices.Collect(maps.Values(readFiles(t, ".go"))), "\n")
	for pagePath, markdown := range readFiles(t, ".md") {
		if !strings.HasPrefix(pagePath, bugDirectory) {
			continue
		}
		assert.True(t, bugStatusPattern.MatchString(markdown), "%s has no status", pagePath)
		for _, match := range testNamePattern.FindAllStringSubmatch(markdown, -1) {
			assert.True(t, strings.Contains(sources, "func "+match[1]+"("), "%s names the missing test %s", pagePath, match[1])
		}
	}
}

func TestKnownIssuesListEveryOpenBug(t *testing.T) {
	const knownIssuesPath = "docs/known-issues.md"
	pages := readFiles(t, ".md")
	listedPaths := listLinkTargets(knownIssuesPath, pages[knownIssuesPath])
	for pagePath, markdown := range pages {
		match := bugStatusPattern.FindStringSubmatch(markdown)
		if strings.HasPrefix(pagePath, bugDirectory) && match != nil && (match[1] == "open" || match[1] == "partly fixed") {
			assert.True(t, slices.Contains(listedPaths, pagePath), "%s has no link to the open bug %s", knownIssuesPath, pagePath)
		}
	}
}

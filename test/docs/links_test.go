// Package docs_test checks the links in the documentation, and the references to it in other files.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]+`")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	pagePathPattern    = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?`)
)

// readFiles returns the content, by path, of the source files that have one of the extensions.
func readFiles(t *testing.T, extensions ...string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	require.NoError(t, fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", ".dev", "bin", "dist", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || !slices.Contains(extensions, path.Ext(filePath)):
			return nil
		}
		content, err := fs.ReadFile(repository, filePath)
		contents[filePath] = string(content)
		return err
	}))
	require.NotEmpty(t, contents)
	return contents
}

// listAnchors returns the anchors that GitHub derives from the headings in markdown.
func listAnchors(markdown string) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(markdown, ""), -1) {
		slug := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		anchor := slug
		for suffix := 1; slices.Contains(anchors, anchor); suffix++ {
			anchor = fmt.Sprint(slug, "-", suffix)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

// listLinkTargets returns the relative links in markdown as paths from the repository's root, with their anchors.
func listLinkTargets(pagePath, markdown string) []string {
	var targets []string
	prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(markdown, ""), "")
	for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
		if strings.HasPrefix(match[1], "#") {
			targets = append(targets, pagePath+match[1])
		} else {
			targets = append(targets, path.Join(path.Dir(pagePath), match[1]))
		}
	}
	return targets
}

func assertTargetExists(t *testing.T, pages map[string]string, sourcePath, target string) {
	t.Helper()
	targetPath, anchor, hasAnchor := strings.Cut(target, "#")
	if _, err := fs.Stat(repository, targetPath); err != nil {
		t.Errorf("%s refers to %s: %v", sourcePath, target, err)
	} else if hasAnchor && !slices.Contains(listAnchors(pages[targetPath]), anchor) {
		t.Errorf("%s refers to %s: no heading has that anchor", sourcePath, target)
	}
}

func TestRelativeLinksResolve(t *testing.T) {
	pages := readFiles(t, ".md")
	for pagePath, markdown := range pages {
		for _, target := range listLinkTargets(pagePath, markdown) {
			assertTargetExists(t, pages, pagePath, target)
		}
	}
}

func TestPagePathsInSourceFilesResolve(t *testing.T) {
	pages := readFiles(t, ".md")
	sources := readFiles(t, ".go", ".js", ".mjs", ".py", ".sh", ".sql", ".txt", ".toml", ".yml", ".service")
	for sourcePath, content := range sources {
		if !strings.Contains(content, ".md") {
			continue
		}
		for _, target := range pagePathPattern.FindAllString(content, -1) {
			assertTargetExists(t, pages, sourcePath, target)
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	pages := readFiles(t, ".md")
	for directory, indexPath := range map[string]string{"docs/": "README.md", "journal/": "journal/README.md"} {
		listedPaths := append(listLinkTargets(indexPath, pages[indexPath]), indexPath)
		var missingPaths []string
		for pagePath := range pages {
			if strings.HasPrefix(pagePath, directory) && !strings.HasPrefix(pagePath, bugDirectory) && !slices.Contains(listedPaths, pagePath) {
				missingPaths = append(missingPaths, pagePath)
			}
		}
		assert.Empty(t, missingPaths, "pages without a link in %s", indexPath)
	}
}

// Package release identifies the running executable.
package release

import (
	"cmp"
	"fmt"
	"runtime/debug"

	"github.com/vinterhall/vinterdb/proof/format"
)

// linkedCommit is set by the Makefile, because Go records no commit in a worktree or with -buildvcs=false.
var linkedCommit string

// Describe returns the release, its commit and the supported format versions, as --version prints them.
func Describe() string {
	version, commit := "unknown", cmp.Or(linkedCommit, "unknown")
	if info, isFound := debug.ReadBuildInfo(); isFound {
		version = cmp.Or(info.Main.Version, version)
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			}
		}
	}
	return fmt.Sprintf("%s, commit %s, format versions 1 to %d", version, commit, format.LatestVersion)
}

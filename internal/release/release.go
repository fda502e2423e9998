// Package release identifies the running executable.
package release

import (
	"cmp"
	"fmt"
	"runtime/debug"

	"github.com/vinterhall/vinterdb/proof/format"
)

// Describe returns the release, its commit and the supported format versions, as --version prints them.
func Describe() string {
	version, commit := "unknown", "unknown"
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

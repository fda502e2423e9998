// Package experiment reads the switches with which journal/commit-path.md compares designs.
package experiment

import (
	"os"
	"strconv"
)

// GetSetting returns the environment variable VINTERDB_X_name, or defaultValue.
func GetSetting(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv("VINTERDB_X_" + name)); err == nil {
		return value
	}
	return defaultValue
}

// The switches. Each is on unless its variable is 0.
var (
	StreamsEarly          = GetSetting("EARLY", 1) != 0
	UsesTwoSources        = GetSetting("TWO", 1) != 0
	UsesCubic             = GetSetting("CUBIC", 1) != 0
	SkipsOneSibling       = GetSetting("SKIP", 1) != 0
	AcknowledgesOnArrival = GetSetting("ARRIVAL", 1) != 0
	PrefaultsHeap         = GetSetting("PREFAULT", 1) != 0
	UsesRawSockets        = GetSetting("RAW", 1) != 0
	UsesWorkerPool        = GetSetting("POOL", 1) != 0
)

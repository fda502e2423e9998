package temporal

import (
	"archive/zip"
	"cmp"
	_ "embed"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// zoneArchive is version 2025c of the IANA time zone database, which is in the public domain: a copy of
// lib/time/zoneinfo.zip of the Go distribution. time.LoadLocation would prefer the machine's files, which differ between nodes.
//
//go:embed zoneinfo.zip
var zoneArchive string

// getZoneLoaders maps the lowercase name of each zone in zoneArchive to a function that decodes it once.
var getZoneLoaders = sync.OnceValue(func() map[string]func() (*time.Location, error) {
	archive, err := zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive)))
	if err != nil {
		panic(fmt.Errorf("read the embedded zoneinfo.zip: %w", err))
	}
	loaders := make(map[string]func() (*time.Location, error), len(archive.File))
	for _, file := range archive.File {
		loaders[strings.ToLower(file.Name)] = sync.OnceValues(func() (*time.Location, error) {
			content, err := fs.ReadFile(archive, file.Name)
			if err != nil {
				return nil, err
			}
			return time.LoadLocationFromTZData(file.Name, content)
		})
	}
	return loaders
})

// LoadZone finds an offset such as +01:00 or a zone such as Europe/Oslo, in any letter case. SYSTEM is UTC on every node.
func LoadZone(name string) (zone *time.Location, isKnown bool) {
	if offset, isOffset := parseOffset(name); isOffset && offset != 0 {
		return time.FixedZone(name, int(offset/Second)), true
	} else if isOffset || strings.EqualFold(name, "SYSTEM") || strings.EqualFold(name, "UTC") {
		return time.UTC, true
	}
	load, exists := getZoneLoaders()[strings.ToLower(name)]
	if !exists {
		return nil, false
	}
	zone, err := load()
	return zone, err == nil
}

// parseOffset accepts -13:59 to +14:00.
func parseOffset(text string) (offset int64, isValid bool) {
	input := scanner{text}
	isNegative := input.skipPrefix("-")
	if !isNegative && !input.skipPrefix("+") {
		return 0, false
	}
	hours, hourDigitCount := input.readNumber(2)
	hasColon := input.skipPrefix(":")
	minutes, minuteDigitCount := input.readNumber(2)
	offset = hours*Hour + minutes*Minute
	if isNegative {
		offset = -offset
	}
	if hourDigitCount == 0 || !hasColon || minuteDigitCount == 0 || input.text != "" || minutes > 59 || offset <= -14*Hour || offset > 14*Hour {
		return 0, false
	}
	return offset, true
}

// IsUTC reports whether zone has the offset 0 at all times. A nil zone is UTC.
func IsUTC(zone *time.Location) bool {
	epoch := time.Unix(0, 0).In(cmp.Or(zone, time.UTC))
	_, offset := epoch.Zone()
	start, end := epoch.ZoneBounds()
	return offset == 0 && start.IsZero() && end.IsZero()
}

// ToLocal converts a datetime from UTC to zone. A nil zone is UTC.
func ToLocal(utc int64, zone *time.Location) int64 {
	if zone == nil || zone == time.UTC {
		return utc
	}
	_, offset := time.UnixMicro(utc).In(zone).Zone()
	return utc + int64(offset)*Second
}

// ToUTC converts a datetime from zone to UTC. As in MySQL, a repeated local time is its first occurrence,
// and a skipped one is the moment of the transition.
func ToUTC(local int64, zone *time.Location) int64 {
	before, after := local-Day, local+Day
	withEarlierOffset := local - (ToLocal(before, zone) - before)
	if ToLocal(withEarlierOffset, zone) == local {
		return withEarlierOffset
	}
	if withLaterOffset := local - (ToLocal(after, zone) - after); ToLocal(withLaterOffset, zone) == local {
		return withLaterOffset
	}
	transition, _ := time.UnixMicro(withEarlierOffset).In(zone).ZoneBounds()
	return transition.UnixMicro()
}

// FindRepetition reports whether the local time of the UTC datetime first occurs again in zone. If so, it returns in UTC
// the transition that sets the clock back, and that second occurrence.
func FindRepetition(first int64, zone *time.Location) (transition, second int64, isRepeated bool) {
	local, after := ToLocal(first, zone), first+Day
	second = local - (ToLocal(after, zone) - after)
	if second <= first || ToLocal(second, zone) != local {
		return 0, 0, false
	}
	start, _ := time.UnixMicro(second).In(zone).ZoneBounds()
	return start.UnixMicro(), second, true
}

// IsNearTransition reports whether the offset of zone changes within a day of a UTC datetime.
func IsNearTransition(utc int64, zone *time.Location) bool {
	return ToLocal(utc+Day, zone)-ToLocal(utc-Day, zone) != 2*Day
}

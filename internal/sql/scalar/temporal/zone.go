package temporal

import (
	"cmp"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // Named zones must work on a machine without a zone database.
)

// namedZones maps a name to its *time.Location. It holds only names of the zone database.
var namedZones sync.Map

// LoadZone finds an offset such as +01:00 or a zone such as Europe/Oslo. SYSTEM is UTC on every node.
func LoadZone(name string) (zone *time.Location, isKnown bool) {
	if offset, isOffset := parseOffset(name); isOffset && offset != 0 {
		return time.FixedZone(name, int(offset/Second)), true
	} else if isOffset || strings.EqualFold(name, "SYSTEM") || strings.EqualFold(name, "UTC") {
		return time.UTC, true
	}
	if loaded, isLoaded := namedZones.Load(name); isLoaded {
		return loaded.(*time.Location), true
	}
	// Names in lowercase, such as localtime, are files of the machine. Dots and repeated slashes give a file further names.
	if name == "" || name == "Local" || name[0] < 'A' || name[0] > 'Z' || strings.Contains(name, ".") || strings.Contains(name, "//") {
		return nil, false
	}
	zone, err := time.LoadLocation(name)
	if err != nil {
		return nil, false
	}
	namedZones.Store(strings.Clone(name), zone)
	return zone, true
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

package history

import (
	"slices"
	"strings"
	"time"
)

// clockReloadLimit allows for a node that still uses an offset after the test has removed it.
const clockReloadLimit = time.Second

// checkAlarms requires each alarm to be a true report of a fault that the test injected.
func (c *checker) checkAlarms() {
	for _, alarm := range c.Alarms {
		var isJustified bool
		switch alarm.Kind {
		case "corrupt_state", "corrupt_ledger":
			isJustified = c.matchesDamage(alarm)
		case "clock_skew":
			isJustified = c.matchesClockSkew(alarm)
		}
		if !isJustified && !c.matchesMisbehavior(alarm) {
			c.reportViolation(NoFalseAlarm, "%s raised %s: %s", alarm.Node, alarm.Kind, alarm.Message)
		}
	}
}

func (alarm Alarm) isWithin(start, end time.Duration) bool {
	return start <= alarm.RaisedAt && alarm.RaisedAt <= end || start <= alarm.SeenAt && alarm.SeenAt <= end
}

func (c *checker) matchesMisbehavior(alarm Alarm) bool {
	return slices.ContainsFunc(c.Misbehaviors, func(misbehavior Misbehavior) bool {
		return misbehavior.AlarmKind == alarm.Kind && strings.HasPrefix(alarm.Subject, misbehavior.SubjectPrefix) &&
			alarm.isWithin(misbehavior.Start, misbehavior.End)
	})
}

func (c *checker) matchesDamage(alarm Alarm) bool {
	return slices.ContainsFunc(c.Damages, func(damage Damage) bool {
		subjectNode, _, _ := strings.Cut(strings.TrimSuffix(alarm.Subject, ", reported by "+damage.Node), " table ")
		return subjectNode == damage.Node && (alarm.Node == damage.Node || slices.Contains(damage.RelayNodes, alarm.Node)) &&
			alarm.isWithin(damage.Start, damage.End)
	})
}

// matchesClockSkew requires that most verifiers, the alarm's own among them, had one offset when it read its clock.
func (c *checker) matchesClockSkew(alarm Alarm) bool {
	_, verifier, isCopy := strings.Cut(alarm.Subject, ", reported by ")
	if !isCopy {
		verifier = alarm.Node
	}
	return slices.ContainsFunc(c.ClockSkews, func(candidate ClockSkew) bool {
		instant, isSkewed := alarm.ClockReading-candidate.Offset, map[string]bool{}
		for _, skew := range c.ClockSkews {
			if skew.Offset == candidate.Offset && skew.Start <= instant && instant <= skew.End+clockReloadLimit {
				isSkewed[skew.Verifier] = true
			}
		}
		return isSkewed[verifier] && 2*len(isSkewed) > c.VerifierCount
	})
}

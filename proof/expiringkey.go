package proof

import (
	"bytes"
	"encoding/base32"
	"encoding/binary"
	"strconv"
	"time"
)

// An expiring idempotency key is expiringKeyPrefix, its Day in decimal without a leading zero, a colon and any suffix. From format
// version 2, replay accepts it from the day before to the day after that one, and then forgets it.
const expiringKeyPrefix = "vinterdb-day:"

const dayMicroseconds = Timestamp(24 * time.Hour / time.Microsecond)

// Day counts UTC days from 1970-01-01.
type Day uint32

// Day returns the day of the timestamp.
func (timestamp Timestamp) Day() Day {
	return Day(timestamp / dayMicroseconds)
}

// FormatExpiringKey returns an idempotency key that is valid for at least 24 hours from now.
func FormatExpiringKey(now Timestamp, uniqueSuffix string) string {
	return expiringKeyPrefix + strconv.FormatUint(uint64(now.Day()), 10) + ":" + uniqueSuffix
}

// GenerateExpiringKey returns an expiring key whose suffix is the time of day, in steps of 4 ms, and 70 bits of entropy.
// The keys of all parties then ascend together, which makes them cheaper to look up and index than random ones.
func GenerateExpiringKey(now Timestamp, entropy [12]byte) string {
	const stepMicroseconds, timeBits = 4000, 25
	binary.BigEndian.PutUint32(entropy[:], uint32(now%dayMicroseconds/stepMicroseconds)<<(32-timeBits)|binary.BigEndian.Uint32(entropy[:])>>timeBits)
	return FormatExpiringKey(now, base32.HexEncoding.EncodeToString(entropy[:])[:generatedSuffixLength])
}

const generatedSuffixLength = 19

// IsGeneratedKey reports whether key has the form that GenerateExpiringKey returns.
func IsGeneratedKey(key []byte) bool {
	if _, isExpiring := ParseExpiringKey(key); !isExpiring {
		return false
	}
	suffix := GetExpiringKeySuffix(key)
	return len(suffix) == generatedSuffixLength && len(bytes.Trim(suffix, "0123456789ABCDEFGHIJKLMNOPQRSTUV")) == 0
}

// ParseExpiringKey returns the day of an expiring idempotency key.
func ParseExpiringKey(key []byte) (day Day, isExpiring bool) {
	suffix, hasPrefix := bytes.CutPrefix(key, []byte(expiringKeyPrefix))
	digits, _, hasSeparator := bytes.Cut(suffix, []byte(":"))
	if !hasPrefix || !hasSeparator || bytes.HasPrefix(digits, []byte("0")) {
		return 0, false
	}
	number, err := strconv.ParseUint(string(digits), 10, 31)
	return Day(number), err == nil
}

// HasExpiredAt reports whether the keys of day have expired at a ledger time.
func (day Day) HasExpiredAt(now Timestamp) bool { return now.Day() > day+1 }

// IsValidAt reports whether the keys of day may commit at a ledger time.
func (day Day) IsValidAt(now Timestamp) bool { return !day.HasExpiredAt(now) && day <= now.Day()+1 }

// GetExpiringKeySuffix returns the part of an expiring key that distinguishes it from the others of its day.
func GetExpiringKeySuffix(key []byte) []byte {
	_, suffix, _ := bytes.Cut(key[len(expiringKeyPrefix):], []byte(":"))
	return suffix
}

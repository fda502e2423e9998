package tpcc

import (
	"fmt"
	"math/rand/v2"
)

// The constants C of the specification's NURand. The two for last names differ by an amount that it permits.
const (
	loadNameOffset = 57
	runNameOffset  = 157
	customerOffset = 613
	itemOffset     = 4099
)

const lastNameCount = 1000

// valueSource draws the specification's random values.
type valueSource struct {
	scale  Scale
	random *rand.Rand
}

// drawInt includes both bounds.
func (s valueSource) drawInt(minimum, maximum int64) int64 {
	return minimum + s.random.Int64N(maximum-minimum+1)
}

func (s valueSource) drawBool(percentage int) bool { return s.random.IntN(100) < percentage }

// drawNonUniform is NURand.
func (s valueSource) drawNonUniform(mask, offset, minimum, maximum int64) int64 {
	return ((s.drawInt(0, mask)|s.drawInt(minimum, maximum))+offset)%(maximum-minimum+1) + minimum
}

// drawLastName returns a name that exists in every district.
func (s valueSource) drawLastName(offset int64) string {
	return formatLastName(s.drawNonUniform(255, offset, 0, min(lastNameCount, s.scale.CustomersPerDistrict)-1))
}

func formatLastName(number int64) string {
	syllables := [...]string{"BAR", "OUGHT", "ABLE", "PRI", "PRES", "ESE", "ANTI", "CALLY", "ATION", "EING"}
	return syllables[number/100] + syllables[number/10%10] + syllables[number%10]
}

func (s valueSource) drawText(minimumLength, maximumLength int64) string {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	text := make([]byte, s.drawInt(minimumLength, maximumLength))
	for index := range text {
		text[index] = alphabet[s.random.IntN(len(alphabet))]
	}
	return string(text)
}

// drawProductData returns i_data or s_data.
func (s valueSource) drawProductData() string {
	const marker = "ORIGINAL"
	text := []byte(s.drawText(26, 50))
	if s.drawBool(10) {
		copy(text[s.random.IntN(len(text)-len(marker)+1):], marker)
	}
	return string(text)
}

// drawRate returns a decimal of scale 4.
func (s valueSource) drawRate(maximumBasisPoints int64) string {
	return fmt.Sprintf("0.%04d", s.drawInt(0, maximumBasisPoints))
}

package sqlclient

import (
	"bytes"
	"database/sql/driver"
	"fmt"
	"slices"
	"strconv"
)

// Row is one row of a result. Its methods take a column index.
type Row struct {
	values []driver.Value
	err    error
}

func (r *Row) reset(columnCount int) {
	r.values = slices.Grow(r.values[:0], columnCount)[:columnCount]
	r.err = nil
}

func (r *Row) getValue(index int) driver.Value {
	if index >= len(r.values) {
		r.err = fmt.Errorf("%w: expected at least %d columns, actual %d", ErrUnexpectedResult, index+1, len(r.values))
		return nil
	}
	return r.values[index]
}

func (r *Row) failConversion(index int, expected string) {
	actual := r.Text(index)
	if r.err == nil {
		r.err = fmt.Errorf("%w: column %d: expected %s, actual %q", ErrUnexpectedResult, index, expected, actual)
	}
}

// Bytes returns a column as text that aliases the connection's buffer, or nil for NULL.
func (r *Row) Bytes(index int) []byte {
	switch value := r.getValue(index).(type) {
	case nil:
		return nil
	case []byte:
		return value
	default:
		return fmt.Append(nil, value)
	}
}

// Text returns a copy of a column as text, which is empty for NULL.
func (r *Row) Text(index int) string {
	return string(r.Bytes(index))
}

// Int returns an integer column.
func (r *Row) Int(index int) int64 {
	switch value := r.getValue(index).(type) {
	case int64:
		return value
	case uint64:
		return int64(value)
	}
	value, err := strconv.ParseInt(r.Text(index), 10, 64)
	if err != nil {
		r.failConversion(index, "an integer")
	}
	return value
}

// Cents returns a DECIMAL column of scale 2, multiplied by 100.
func (r *Row) Cents(index int) int64 {
	whole, fraction, _ := bytes.Cut(r.Bytes(index), []byte("."))
	value, err := strconv.ParseInt(string(whole)+string(fraction), 10, 64)
	if err != nil || len(fraction) != 2 {
		r.failConversion(index, "a decimal of scale 2")
	}
	return value
}

// String returns the quoted text of all columns.
func (r *Row) String() string {
	texts := make([]string, len(r.values))
	for index := range texts {
		texts[index] = r.Text(index)
	}
	return fmt.Sprintf("%q", texts)
}

// Values returns the driver's values: int64 for a signed integer, []byte for text, decimals and times.
func (r *Row) Values() []driver.Value {
	return r.values
}

// FormatCents returns cents / 100 as decimal text of scale 2.
func FormatCents(cents int64) string {
	text := make([]byte, 0, 24)
	if cents < 0 {
		text, cents = append(text, '-'), -cents
	}
	text = strconv.AppendInt(text, cents/100, 10)
	return string(append(text, '.', byte('0'+cents/10%10), byte('0'+cents%10)))
}

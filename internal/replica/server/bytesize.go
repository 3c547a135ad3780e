package server

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"
)

// ByteSize is a size such as "512MiB" or "1.5 GB", in a file or as a flag.
type ByteSize int64

var bytesPerUnit = map[string]float64{
	"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
}

// Set parses text into s.
func (s *ByteSize) Set(text string) error {
	trimmed := strings.TrimSpace(text)
	digits := strings.TrimRightFunc(trimmed, unicode.IsLetter)
	unit, isKnown := bytesPerUnit[strings.ToLower(trimmed[len(digits):])]
	count, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	// A forgotten unit must not delete the archive, so tiny sizes are refused.
	if size := count * unit; !isKnown || err != nil || (size != 0 && size < 1e6) || size >= math.MaxInt64 {
		return fmt.Errorf("size is %q, expected 0, or at least 1MB with a unit such as MB, GB, MiB or GiB", text)
	}
	*s = ByteSize(count * unit)
	return nil
}

// String formats s exactly.
func (s ByteSize) String() string {
	if s != 0 && s%(1<<20) == 0 {
		return fmt.Sprintf("%dMiB", int64(s>>20))
	}
	return strconv.FormatInt(int64(s), 10)
}

// Type names the value in a flag's help.
func (ByteSize) Type() string { return "size" }

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error { return s.Set(string(text)) }

package message

import (
	"cmp"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/receipt"
)

// MaxMigratedNumbers limits the numbers of one MigrateWarrants request. That many of
// the longest numbers fit in MaxPayloadSize.
const MaxMigratedNumbers = 30_000

// NormalizeWarrantNumber returns the form in which warrant numbers are compared. It
// ignores letter case, character width, the type of a dash, invisible characters,
// surrounding or repeated spaces, and the leading zeros of a number that has only digits,
// which spreadsheets drop. Requests and events keep a number as it was written.
func NormalizeWarrantNumber(number string) string {
	number = identifier.Fold(number)
	if strings.HasPrefix(number, "0") && strings.TrimLeft(number, "0123456789") == "" {
		return cmp.Or(strings.TrimLeft(number, "0"), "0")
	}
	return number
}

// ParseWarrantNumbers decodes a result of EncodeWarrantNumbers.
func ParseWarrantNumbers(payload []byte) ([]string, error) {
	reader := codec.NewReader(payload)
	numbers := make([]string, reader.ReadCount("warrant number", MaxMigratedNumbers))
	for index := range numbers {
		numbers[index] = string(reader.ReadBytes())
	}
	return numbers, reader.Finish()
}

// HashWarrantNumber returns the digest under which an issuer records number.
func HashWarrantNumber(number string) receipt.Digest {
	var buffer [32 + MaxWarrantNumberBytes]byte
	return hashing.Sum256(append(append(buffer[:0], "tessera/warrant\x00"...), number...))
}

// Package boundedjson decodes JSON from another party in bounded memory. Without a
// bound, each 2 bytes of a list allocate one element, whatever its size.
package boundedjson

import (
	"errors"
	"fmt"
	"math/big"
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

const (
	// The decoded values may take baseBytes, plus expansionFactor times the size of their encoding.
	baseBytes       = 8 << 20
	expansionFactor = 2
	// maxIntegerDigits bounds a big.Int, whose conversion takes quadratic time.
	maxIntegerDigits = 100
)

// ErrTooLarge reports JSON that costs far more to decode than its size suggests.
var ErrTooLarge = errors.New("decoded JSON is too large")

// Unmarshal is that of encoding/json, except that it stops at the first error, which may be ErrTooLarge.
func Unmarshal(encoded []byte, target any) error {
	maxBytes, usedBytes := baseBytes+expansionFactor*len(encoded), 0
	chargeValue := func(decoder *jsontext.Decoder, value any) error {
		// A struct's field is part of a value that was charged, and a map's entry needs a key of its own.
		if container, _ := decoder.StackIndex(decoder.StackDepth()); container == '[' {
			usedBytes += int(reflect.TypeOf(value).Elem().Size())
		}
		if usedBytes > maxBytes {
			return fmt.Errorf("%w: its lists exceed %d bytes", ErrTooLarge, maxBytes)
		}
		return errors.ErrUnsupported // selects the default decoding
	}
	return json.Unmarshal(encoded, target, jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false),
		json.WithUnmarshalers(json.JoinUnmarshalers(json.UnmarshalFromFunc(chargeValue), json.UnmarshalFunc(decodeInteger))))
}

func decodeInteger(encoded []byte, integer *big.Int) error {
	if len(encoded) > maxIntegerDigits {
		return fmt.Errorf("%w: an integer has %d digits, limit is %d", ErrTooLarge, len(encoded), maxIntegerDigits)
	}
	return integer.UnmarshalJSON(encoded)
}

// Package workload reads, generates and partitions benchmark traces: JSON Lines
// files of operations on receipts and owners that are named by integers.
package workload

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	json "github.com/goccy/go-json"

	"github.com/tevora-clearing/tessera/receipt"
)

// MaxLineSize is the limit on one line of a trace, in bytes.
const MaxLineSize = 1 << 20

// Absent is the value of an integer field that a line omits.
const Absent = -1

const maxQuantityGrams = math.MaxUint64 / receipt.Gram

// The values of Operation.Type.
const (
	Issue    = "issue"
	Transfer = "transfer"
	Merge    = "merge"
	Split    = "split"
	Read     = "read"
	Redeem   = "redeem"
	Lock     = "lock"
)

// ErrInvalidTrace matches every error about a trace's contents.
var ErrInvalidTrace = errors.New("invalid trace")

// SplitOutput is one output of a split operation.
type SplitOutput struct {
	Receipt       int64  `json:"receipt"`
	QuantityGrams uint64 `json:"quantity_g"`
}

// Operation is one line of a trace.
type Operation struct {
	// AtMicroseconds is the scheduled time, or Absent for untimed set-up.
	AtMicroseconds int64         `json:"at_us"`
	Type           string        `json:"op"`
	Receipt        int64         `json:"receipt"`
	Receipts       []int64       `json:"receipts"`
	Ledger         int           `json:"ledger"`
	Owner          int64         `json:"owner"`
	Commodity      string        `json:"commodity"`
	Grade          string        `json:"grade"`
	QuantityGrams  uint64        `json:"quantity_g"`
	ToLedger       int           `json:"to_ledger"`
	ToOwner        int64         `json:"to_owner"`
	Holder         int64         `json:"holder"`
	Output         int64         `json:"output"`
	Outputs        []SplitOutput `json:"outputs"`
	LineNumber     int           `json:"-"`
}

// IsTimed reports whether o has a scheduled time.
func (o *Operation) IsTimed() bool { return o.AtMicroseconds != Absent }

// AppendInputs appends the receipts that must exist before o.
func (o *Operation) AppendInputs(numbers []int64) []int64 {
	switch o.Type {
	case Issue:
		return numbers
	case Transfer, Merge, Lock:
		return append(numbers, o.Receipts...)
	}
	return append(numbers, o.Receipt)
}

// AppendCreated appends the receipts that o creates.
func (o *Operation) AppendCreated(numbers []int64) []int64 {
	switch o.Type {
	case Issue:
		return append(numbers, o.Receipt)
	case Merge:
		return append(numbers, o.Output)
	case Split:
		for _, output := range o.Outputs {
			numbers = append(numbers, output.Receipt)
		}
	}
	return numbers
}

func (o *Operation) validate() error {
	if o.AtMicroseconds < Absent || o.AtMicroseconds > math.MaxInt64/1000 {
		return fmt.Errorf("at_us is %d, which is out of range", o.AtMicroseconds)
	}
	if err := o.validateFields(); err != nil {
		return err
	}
	numbers := o.AppendCreated(o.AppendInputs(make([]int64, 0, 16)))
	slices.Sort(numbers)
	if numbers[0] < 0 {
		return fmt.Errorf("%s has a missing or negative receipt number", o.Type)
	}
	if len(slices.Compact(numbers)) != len(numbers) {
		return fmt.Errorf("%s names a receipt twice", o.Type)
	}
	return nil
}

func (o *Operation) validateFields() error {
	switch o.Type {
	case Issue:
		if o.Ledger < 0 || o.Owner < 0 || o.Commodity == "" {
			return errors.New("issue needs ledger, owner and commodity")
		}
		return validateQuantity(o.QuantityGrams)
	case Transfer, Merge:
		if o.ToLedger < 0 {
			return fmt.Errorf("%s needs to_ledger", o.Type)
		}
		if count := len(o.Receipts); count == 0 || count > receipt.MaxInputs || (o.Type == Merge && count == 1) {
			return fmt.Errorf("%s has %d receipts, expected 1 (merge: 2) to %d", o.Type, count, receipt.MaxInputs)
		}
	case Split:
		if count := len(o.Outputs); count == 0 || count > receipt.MaxOutputs {
			return fmt.Errorf("split has %d outputs, expected 1 to %d", count, receipt.MaxOutputs)
		}
		for _, output := range o.Outputs {
			if err := validateQuantity(output.QuantityGrams); err != nil {
				return err
			}
		}
	case Lock:
		if count := len(o.Receipts); o.Holder < 0 || count == 0 || count > receipt.MaxInputs {
			return fmt.Errorf("lock needs holder and 1 to %d receipts", receipt.MaxInputs)
		}
	case Read, Redeem:
	default:
		return fmt.Errorf("op is %q, expected issue, transfer, merge, split, lock, read or redeem", o.Type)
	}
	return nil
}

func validateQuantity(grams uint64) error {
	if grams == 0 || grams > maxQuantityGrams {
		return fmt.Errorf("quantity_g is %d, expected 1 to %d", grams, maxQuantityGrams)
	}
	return nil
}

// Reader streams the operations of a trace.
type Reader struct {
	scanner    *bufio.Scanner
	lineNumber int
}

// NewReader returns a Reader of input.
func NewReader(input io.Reader) *Reader {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, MaxLineSize), MaxLineSize)
	return &Reader{scanner: scanner}
}

// ReadOperation parses the next non-empty line into operation. It returns io.EOF at the end.
func (r *Reader) ReadOperation(operation *Operation) error {
	for r.scanner.Scan() {
		r.lineNumber++
		line := bytes.TrimSpace(r.scanner.Bytes())
		if len(line) == 0 {
			continue
		}
		*operation = Operation{
			AtMicroseconds: Absent, Receipt: Absent, Ledger: Absent, Owner: Absent,
			ToLedger: Absent, ToOwner: Absent, Holder: Absent, Output: Absent, LineNumber: r.lineNumber,
		}
		err := json.Unmarshal(line, operation)
		if err == nil {
			err = operation.validate()
		}
		if err != nil {
			return fmt.Errorf("%w: line %d: %w", ErrInvalidTrace, r.lineNumber, err)
		}
		return nil
	}
	if err := r.scanner.Err(); err != nil {
		return fmt.Errorf("read trace line %d: %w", r.lineNumber+1, err)
	}
	return io.EOF
}

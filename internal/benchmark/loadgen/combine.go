package loadgen

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"strconv"
	"strings"
)

// A partial result is one generator's share of a run: a line
// "receipt,owner,ledger" per live receipt in ascending order, and then one
// line with its Measurements in JSON.
const maxPartialResultLineSize = 1 << 30

// ErrInvalidPartialResult matches the errors of Combine about its inputs' contents.
var ErrInvalidPartialResult = errors.New("invalid partial result")

// finalState hashes the lines "receipt,owner,ledger\n" of the live receipts.
type finalState struct {
	hasher       hash.Hash
	receiptCount int
}

func newFinalState() *finalState { return &finalState{hasher: sha256.New()} }

func (f *finalState) addLine(line []byte) {
	f.hasher.Write(line)
	f.receiptCount++
}

func (f *finalState) computeDigest() string { return hex.EncodeToString(f.hasher.Sum(nil)) }

type partialResultReader struct {
	scanner *bufio.Scanner
	// number is the receipt of the current line. It is valid until measurements is set.
	number       int64
	measurements *Measurements
}

func newPartialResultReader(input io.Reader) *partialResultReader {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 1<<16), maxPartialResultLineSize)
	return &partialResultReader{scanner: scanner}
}

// ReadMeasurements returns the measurements at the end of a partial result.
func ReadMeasurements(partialResult io.Reader) (*Measurements, error) {
	reader := newPartialResultReader(partialResult)
	for reader.measurements == nil {
		if err := reader.readLine(); err != nil {
			return nil, err
		}
	}
	return reader.measurements, nil
}

func (p *partialResultReader) readLine() error {
	if !p.scanner.Scan() {
		return cmp.Or(p.scanner.Err(), fmt.Errorf("%w: it ends without measurements", ErrInvalidPartialResult))
	}
	var err error
	if line := p.scanner.Text(); strings.HasPrefix(line, "{") {
		err = json.Unmarshal(p.scanner.Bytes(), &p.measurements)
	} else {
		field, _, _ := strings.Cut(line, ",")
		p.number, err = strconv.ParseInt(field, 10, 64)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidPartialResult, err)
	}
	if p.measurements != nil && p.measurements.Start.IsZero() {
		return fmt.Errorf("%w: its measurements have no start time", ErrInvalidPartialResult)
	}
	return nil
}

// Combine returns the report of a run from the partial results of all its generators, and writes their union to combined.
func Combine(partialResults []io.Reader, combined io.Writer) (*Report, error) {
	output := bufio.NewWriter(combined)
	var active []*partialResultReader
	var parts []*Measurements
	advanceReader := func(reader *partialResultReader) error {
		err := reader.readLine()
		if reader.measurements != nil {
			parts = append(parts, reader.measurements)
		} else {
			// The lowest number is last.
			index, _ := slices.BinarySearchFunc(active, reader.number, func(other *partialResultReader, number int64) int { return cmp.Compare(number, other.number) })
			active = slices.Insert(active, index, reader)
		}
		return err
	}
	for _, input := range partialResults {
		if err := advanceReader(newPartialResultReader(input)); err != nil {
			return nil, err
		}
	}
	state := newFinalState()
	for previous := int64(-1); len(active) > 0; {
		lowest := active[len(active)-1]
		if lowest.number <= previous {
			return nil, fmt.Errorf("%w: receipt %d is repeated or out of order", ErrInvalidPartialResult, lowest.number)
		}
		previous, active = lowest.number, active[:len(active)-1]
		line := []byte(lowest.scanner.Text() + "\n")
		state.addLine(line)
		_, _ = output.Write(line) // Flush returns the error.
		if err := advanceReader(lowest); err != nil {
			return nil, err
		}
	}
	total := newMeasurements()
	total.Start = slices.MinFunc(parts, func(a, b *Measurements) int { return a.Start.Compare(b.Start) }).Start
	for _, part := range parts {
		total.addMeasurements(part)
	}
	return total.buildReport(state), errors.Join(json.NewEncoder(output).Encode(total), output.Flush())
}

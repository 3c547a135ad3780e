// Package checker checks a client history against Tessera's five promises. It
// shares no decision logic with the ledger: its ground truth is the sequence of
// controllers that the saved orders imply. The history must contain every
// order on the receipts that it mentions.
package checker

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// MaxListedViolations limits Result.Violations.
const MaxListedViolations = 100

const defaultSearchTimeout = time.Minute

// Promise is the number of one of the five promises.
type Promise int

// The promises.
const (
	// SingleControl: a saved transfer is durable, and a receipt has one controller.
	SingleControl Promise = iota + 1
	// CompleteLabels: a label lists every past controller that no endorsement removed.
	CompleteLabels
	// BoundedLabels: a label has at most one entry per ledger that the receipt reached.
	BoundedLabels
	// LinearizableReads: reads show every acknowledged transfer, in causal order.
	LinearizableReads
	// Atomicity: an order finishes whole or not at all, and a fault stops no unrelated order.
	Atomicity
)

// String returns the number and name of p.
func (p Promise) String() string {
	names := [...]string{"single control", "complete labels", "bounded labels", "linearizable reads", "atomicity and progress"}
	return fmt.Sprintf("promise %d (%s)", int(p), names[p-1])
}

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	// Location is the FILE:LINE of the record that shows the violation.
	Location    string `json:"location"`
	Description string `json:"description"`
}

// Result is the verdict on a history, with counts that show what it covered.
type Result struct {
	ReceiptCount        int         `json:"receipt_count"`
	SavedOrderCount     int         `json:"saved_order_count"`
	RefusedOrderCount   int         `json:"refused_order_count"`
	ReadCount           int         `json:"read_count"`
	FinalReadCount      int         `json:"final_read_count"`
	ArchiveCheckCount   int         `json:"archive_check_count"`
	FaultCount          int         `json:"fault_count"`
	IsolationCheckCount int         `json:"isolation_check_count"`
	ViolationCount      int         `json:"violation_count"`
	Violations          []Violation `json:"violations"`
	// Unchecked lists what the history could not have violated.
	Unchecked []UncheckedPromise `json:"unchecked"`
}

// WriteText writes r for people.
func (r *Result) WriteText(output io.Writer) {
	fmt.Fprintf(output, "Checked %d receipts, %d saved and %d refused orders, %d reads (%d final) and %d faults.\n",
		r.ReceiptCount, r.SavedOrderCount, r.RefusedOrderCount, r.ReadCount, r.FinalReadCount, r.FaultCount)
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "%s: %v: %s\n", violation.Location, violation.Promise, violation.Description)
	}
	for _, unchecked := range r.Unchecked {
		fmt.Fprintf(output, "Unchecked in %v: %s.\n", unchecked.Promise, unchecked.Description)
	}
	fmt.Fprintf(output, "Violations: %d\n", r.ViolationCount)
}

// call is the interval and location of one record.
type call struct {
	start, end            receipt.Timestamp
	fileIndex, lineNumber int32
}

// Checker accumulates histories. The zero value is not usable; call New.
type Checker struct {
	// SearchTimeout limits the linearization search for one receipt; zero means no limit. A timeout counts as a violation.
	SearchTimeout time.Duration

	fileNames         []string
	directRecordCount int32
	orders            []*order
	orderByID         map[receipt.OrderID]*order
	// shedOrders explain no state, and count as unfinished for isolation.
	shedOrders []*order
	chains     []*chain
	chainByID  map[receipt.ID]*chain
	faults     []fault
	events     [label.MaxLedgers][]message.Event
	result     Result
}

// New returns a Checker without records.
func New() *Checker {
	return &Checker{
		SearchTimeout: defaultSearchTimeout,
		fileNames:     []string{"record"},
		orderByID:     map[receipt.OrderID]*order{},
		chainByID:     map[receipt.ID]*chain{},
		result:        Result{Violations: []Violation{}},
	}
}

// CheckFiles returns the verdict on the history files of one run.
func CheckFiles(paths ...string) (*Result, error) {
	checker := New()
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(checker.AddHistory(path, file), file.Close()); err != nil {
			return nil, err
		}
	}
	return checker.CheckPromises()
}

// AddHistory reads the records of input. Violations cite them under fileName.
func (c *Checker) AddHistory(fileName string, input io.Reader) error {
	fileIndex := int32(len(c.fileNames))
	c.fileNames = append(c.fileNames, fileName)
	err := calllog.ReadRecords(input, func(lineNumber int, record *calllog.Record) {
		c.addRecord(call{start: record.Start, end: record.End, fileIndex: fileIndex, lineNumber: int32(lineNumber)}, record)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", fileName, err)
	}
	return nil
}

// AddRecord adds one record and retains it. Violations cite it as "record:N", counting from 1.
func (c *Checker) AddRecord(record *calllog.Record) {
	c.directRecordCount++
	c.addRecord(call{start: record.Start, end: record.End, lineNumber: c.directRecordCount}, record)
}

// CheckPromises returns the verdict on all added records. Call it once. It
// fails for a history without receipts, which would pass vacuously.
func (c *Checker) CheckPromises() (*Result, error) {
	c.linkOrders()
	if len(c.chains) == 0 {
		return nil, fmt.Errorf("%w: it mentions no receipt", calllog.ErrInvalidHistory)
	}
	for _, chain := range c.chains {
		c.resolveChain(chain)
		chain.recordVisibility()
	}
	for _, chain := range c.chains {
		if chain.isConsistent {
			c.checkReads(chain)
			c.checkEndorsements(chain)
		}
	}
	c.checkEvents()
	c.checkIsolation()
	c.result.ReceiptCount, c.result.FaultCount = len(c.chains), len(c.faults)
	c.result.Unchecked = c.result.listUnchecked()
	return &c.result, nil
}

func (c *Checker) formatLocation(at call) string {
	return fmt.Sprintf("%s:%d", c.fileNames[at.fileIndex], at.lineNumber)
}

func (c *Checker) reportViolation(promise Promise, at call, format string, arguments ...any) {
	c.result.ViolationCount++
	if len(c.result.Violations) < MaxListedViolations {
		c.result.Violations = append(c.result.Violations,
			Violation{Promise: promise, Location: c.formatLocation(at), Description: fmt.Sprintf(format, arguments...)})
	}
}

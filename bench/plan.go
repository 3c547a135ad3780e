package main

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

// holding says which ledger holds a receipt, and for which owner.
type holding struct {
	receipt, owner int64
	ledger         int
}

// operation is one timed line of a trace, with its expected effect.
type operation struct {
	kind            string
	scheduledAt     time.Duration
	inputs, outputs []holding
	// dependents has the index of the next operation on each of its receipts.
	dependents      []int
	dependencyCount int
}

// plan is a trace, resolved against a model of the receipts.
type plan struct {
	ledgerCount int
	owners      map[int64]bool
	// initialState is the result of the untimed lines, and the peer's genesis state.
	initialState map[int64]holding
	finalState   map[int64]holding
	operations   []operation
}

func generatePlan(path string, parameters workload.Parameters) (*plan, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(workload.Generate(file, parameters), file.Close()); err != nil {
		return nil, err
	}
	return loadPlan(path)
}

func loadPlan(path string) (*plan, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	p := &plan{owners: map[int64]bool{}, finalState: map[int64]holding{}}
	reader, lastOperations := workload.NewReader(file), map[int64]int{}
	for {
		var line workload.Operation
		if err := reader.ReadOperation(&line); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if err := p.addLine(&line, lastOperations); err != nil {
			return nil, fmt.Errorf("%w: line %d: %w", workload.ErrInvalidTrace, line.LineNumber, err)
		}
	}
	if len(p.operations) == 0 {
		return nil, fmt.Errorf("%w: %s has no timed operation", workload.ErrInvalidTrace, path)
	}
	return p, nil
}

func (p *plan) addLine(line *workload.Operation, lastOperations map[int64]int) error {
	if line.IsTimed() && len(p.operations) == 0 {
		p.initialState = maps.Clone(p.finalState)
	} else if !line.IsTimed() && len(p.operations) > 0 {
		return errors.New("an untimed operation follows a timed one")
	}
	next := operation{kind: line.Type, scheduledAt: time.Duration(line.AtMicroseconds) * time.Microsecond}
	for _, number := range line.AppendInputs(nil) {
		input, isLive := p.finalState[number]
		if !isLive {
			return fmt.Errorf("receipt %d is not live", number)
		}
		next.inputs = append(next.inputs, input)
		if line.Type != workload.Read {
			delete(p.finalState, number)
		}
	}
	next.outputs = computeOutputs(line, next.inputs)
	for _, output := range next.outputs {
		p.finalState[output.receipt], p.owners[output.owner] = output, true
		p.ledgerCount = max(p.ledgerCount, output.ledger+1)
	}
	if !line.IsTimed() {
		return nil
	}
	for _, number := range line.AppendCreated(line.AppendInputs(nil)) {
		if previous, found := lastOperations[number]; found {
			p.operations[previous].dependents = append(p.operations[previous].dependents, len(p.operations))
			next.dependencyCount++
		}
		lastOperations[number] = len(p.operations)
	}
	p.operations = append(p.operations, next)
	return nil
}

func computeOutputs(line *workload.Operation, inputs []holding) (outputs []holding) {
	if line.Type == workload.Issue {
		return []holding{{receipt: line.Receipt, owner: line.Owner, ledger: line.Ledger}}
	}
	output, numbers := inputs[0], line.AppendCreated(nil)
	if line.Type == workload.Transfer {
		numbers = line.Receipts
	}
	if line.ToLedger != workload.Absent {
		output.ledger = line.ToLedger
	}
	if line.ToOwner != workload.Absent {
		output.owner = line.ToOwner
	}
	for _, output.receipt = range numbers {
		outputs = append(outputs, output)
	}
	return outputs
}

// computeDigest returns the final_digest of state.
func computeDigest(state map[int64]holding) string {
	digest := sha256.New()
	for _, number := range slices.Sorted(maps.Keys(state)) {
		fmt.Fprintf(digest, "%d,%d,%d\n", number, state[number].owner, state[number].ledger)
	}
	return hex.EncodeToString(digest.Sum(nil))
}

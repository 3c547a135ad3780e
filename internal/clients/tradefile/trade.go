package tradefile

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/strictjson"
	"github.com/tevora-clearing/tessera/receipt"
)

const maxIDBytes = 256

// Header has the fields that a trade adds to the body of its operation's endpoint.
type Header struct {
	// ID is the trade's idempotency key.
	ID string `json:"id"`
	Op string `json:"op"`
}

// Trade is one line of a file.
type Trade struct {
	Header
	// Line counts as an editor does for JSON Lines, and as a spreadsheet does for CSV.
	Line int
	// Operation is as the file has it, so its inputs may name the outputs of other trades.
	Operation wallet.Operation
	// Dependents may start once this trade is saved. LinkTrades sets it and DependencyCount.
	Dependents []*Trade
	// Followers select receipts, and may start once this trade has ended with any outcome.
	Followers []*Trade
	// DependencyCount is how often this trade is among the Dependents and Followers of others.
	DependencyCount int
	// Outputs are the resulting receipts. The caller passes them to SetOutputs once the trade is saved.
	Outputs []receipt.ID

	inputs []input
	// isJSON is false for a row of a CSV file.
	isJSON bool
	// outputUses is nil unless the file has a selection, and another trade names an output of this one.
	outputUses *outputUses
}

var operationDecoders = map[string]func(encoded []byte) (wallet.Operation, error){
	"issue": decodeOperation[wallet.Issue], "transfer": decodeOperation[wallet.Transfer], "merge": decodeOperation[wallet.Merge],
	"split": decodeOperation[wallet.Split], "redeem": decodeOperation[wallet.Redeem], "endorse": decodeOperation[wallet.Endorse],
	"lock": decodeOperation[wallet.Lock], "unlock": decodeOperation[wallet.Unlock],
	"freeze": decodeOperation[wallet.Freeze], "unfreeze": decodeOperation[wallet.Unfreeze], "reassign": decodeOperation[wallet.Reassign],
}

func decodeOperation[T any](encoded []byte) (wallet.Operation, error) {
	var line struct {
		Header
		Operation T `json:",embed"`
	}
	err := strictjson.Unmarshal(encoded, &line)
	return any(&line.Operation).(wallet.Operation), err
}

func decodeTrade(line int, encoded []byte) (*Trade, error) {
	if len(encoded) > maxTradeBytes {
		return nil, fmt.Errorf("the trade has %d bytes, limit is %d", len(encoded), maxTradeBytes)
	}
	trade := &Trade{Line: line}
	err := json.Unmarshal(encoded, &trade.Header)
	decode := operationDecoders[trade.Op]
	switch {
	case err != nil:
		return nil, fmt.Errorf("expected an object with the strings id and op: %w", err)
	case trade.ID == "" || len(trade.ID) > maxIDBytes || strings.TrimSpace(trade.ID) != trade.ID || strings.ContainsFunc(trade.ID, isForbiddenInID):
		return nil, fmt.Errorf("id is %.64q, expected 1 to %d printable ASCII characters without quotes or surrounding spaces", trade.ID, maxIDBytes)
	case decode == nil:
		return nil, fmt.Errorf("op is %.64q, expected issue, transfer, merge, split, redeem, endorse, lock, unlock, freeze, unfreeze or reassign", trade.Op)
	}
	trade.Operation, err = decode(encoded)
	return trade, err
}

// isForbiddenInID excludes what could change when a file is saved again, and so make a trade act twice.
func isForbiddenInID(character rune) bool {
	return character < ' ' || character >= unicode.MaxASCII || character == '"'
}

// CountInputs returns the number of receipts that t names.
func (t *Trade) CountInputs() int {
	receipts, _ := t.describeInputs()
	return len(receipts)
}

// describeInputs returns the receipts that t acts on and their stated owners.
func (t *Trade) describeInputs() (receipts, sellers []string) {
	switch operation := t.Operation.(type) {
	case *wallet.Transfer:
		return operation.Receipts, operation.FromOwner
	case *wallet.Merge:
		return operation.Receipts, operation.FromOwner
	case *wallet.Split:
		return []string{operation.Receipt}, operation.FromOwner
	case *wallet.Redeem:
		return []string{operation.Receipt}, operation.FromOwner
	case *wallet.Endorse:
		return []string{operation.Receipt}, nil
	case wallet.BatchOperation:
		return operation.GetSelection().Receipts, operation.GetSelection().FromOwner
	}
	return nil, nil
}

// getBuyer returns the new owner of the receipts that keep their IDs, or "" if t keeps their owners.
func (t *Trade) getBuyer() string {
	switch operation := t.Operation.(type) {
	case *wallet.Transfer:
		return string(operation.ToOwner)
	case *wallet.Reassign:
		return operation.ToOwner
	}
	return ""
}

// keepsIDs reports whether each output of t has the ID of the input at its index.
func (t *Trade) keepsIDs() bool {
	if terms := wallet.GetQuantityTerms(t.Operation); terms != nil && terms.Kind != "" {
		return false
	}
	return t.Op != "issue" && t.Op != "merge" && t.Op != "split" && t.Op != "redeem"
}

// ListProducedInputs returns the inputs that the file names as outputs of other trades.
// isComplete is false if one of those trades lacks that output.
func (t *Trade) ListProducedInputs() (ids []receipt.ID, isComplete bool) {
	for _, input := range t.inputs {
		switch {
		case input.producer == nil:
		case input.outputIndex >= len(input.producer.Outputs):
			return nil, false
		default:
			ids = append(ids, input.producer.Outputs[input.outputIndex])
		}
	}
	return ids, true
}

// ResolveOperation returns a copy of Operation whose inputs are receipt IDs. The trades that t depends on must have their Outputs.
func (t *Trade) ResolveOperation() (wallet.Operation, error) {
	receipts, _ := t.describeInputs()
	receipts = slices.Clone(receipts)
	for index, input := range t.inputs {
		if input.producer == nil {
			continue
		}
		if input.outputIndex >= len(input.producer.Outputs) {
			return nil, wallet.NewInputError("receipt is %q, but that trade has %d outputs", receipts[index], len(input.producer.Outputs))
		}
		receipts[index] = input.producer.Outputs[input.outputIndex].String()
	}
	switch operation := t.Operation.(type) {
	case *wallet.Transfer:
		return editCopy(operation, func(transfer *wallet.Transfer) { transfer.Receipts = receipts }), nil
	case *wallet.Merge:
		return editCopy(operation, func(merge *wallet.Merge) { merge.Receipts = receipts }), nil
	case *wallet.Split:
		return editCopy(operation, func(split *wallet.Split) { split.Receipt = receipts[0] }), nil
	case *wallet.Redeem:
		return editCopy(operation, func(redeem *wallet.Redeem) { redeem.Receipt = receipts[0] }), nil
	case *wallet.Endorse:
		return editCopy(operation, func(endorse *wallet.Endorse) { endorse.Receipt = receipts[0] }), nil
	case *wallet.Lock:
		return editCopy(operation, func(lock *wallet.Lock) { lock.Receipts = receipts }), nil
	case *wallet.Unlock:
		return editCopy(operation, func(unlock *wallet.Unlock) { unlock.Receipts = receipts }), nil
	case *wallet.Freeze:
		return editCopy(operation, func(freeze *wallet.Freeze) { freeze.Receipts = receipts }), nil
	case *wallet.Unfreeze:
		return editCopy(operation, func(unfreeze *wallet.Unfreeze) { unfreeze.Receipts = receipts }), nil
	case *wallet.Reassign:
		return editCopy(operation, func(reassign *wallet.Reassign) { reassign.Receipts = receipts }), nil
	}
	return t.Operation, nil
}

func editCopy[T any](original *T, edit func(*T)) *T {
	edited := *original
	edit(&edited)
	return &edited
}

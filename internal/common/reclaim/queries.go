package reclaim

import (
	"cmp"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// The query kinds. Each needs the certificate of an auditor or of the ledger's
// operator. Honest replicas with the same blocks give equal answers.
const (
	// QueryProgress takes the label.Set of the retired ledgers, and returns a Progress. Both are JSON.
	QueryProgress = "retirement/progress"
	// QueryStranded takes the JSON of a StrandedQuery, and returns an encoded StrandedPage.
	QueryStranded = "retirement/stranded"
	// QueryUnresolved takes an UnresolvedQuery, and returns an UnresolvedPage. Both are JSON.
	QueryUnresolved = "retirement/unresolved"
	// QueryUnlocated takes a slot, and returns an UnlocatedPage. Both are JSON.
	QueryUnlocated = "retirement/unlocated"
)

// Progress is how far a ledger has taken the retirements.
type Progress struct {
	// Seals maps each ledger that it has sealed to the senders of the Sealed messages that it has applied, itself included.
	Seals map[label.LedgerID]label.Set `json:"seals"`
	// IsResolving means that an open order can still strand an entry without a further Sealed message.
	IsResolving bool `json:"is_resolving"`
}

// UnlocatedPage describes the registry entries from before rules version 3 whose state the issuer has not learned.
type UnlocatedPage struct {
	Digests []receipt.Digest `json:"digests"`
	// NextSlot is where the next page starts, or 0 after the last one.
	NextSlot uint64 `json:"next_slot"`
}

// UnresolvedQuery selects, for a dry run, the states that a StrandedQuery omits until the seals have ended their orders:
// the inputs of open orders from or to one of Retired, and the entries that rules version 3 has left as digests.
type UnresolvedQuery struct {
	Retired label.Set `json:"retired"`
	Cursor  Cursor    `json:"cursor"`
}

// Cursor is a position in a series of tables. Its zero value is the start.
type Cursor struct {
	// Part counts the records in memory and those on disk of each table. Slot is within the former and AfterKey within the latter.
	Part     uint8  `json:"part"`
	Slot     uint64 `json:"slot"`
	AfterKey []byte `json:"after_key"`
}

// UnresolvedPage answers an UnresolvedQuery.
type UnresolvedPage struct {
	// States is what ParseStates decodes.
	States []byte `json:"states"`
	// Next is nil after the last page.
	Next *Cursor `json:"next"`
}

// StrandedQuery selects the registry entries, from StartSlot on, that are stranded or rest at one of Retired.
type StrandedQuery struct {
	Retired   label.Set `json:"retired"`
	StartSlot uint64    `json:"start_slot"`
	// MinHeight makes a replica with a lower committed height refuse the query.
	MinHeight uint64 `json:"min_height"`
}

// StrandedPage answers a StrandedQuery.
type StrandedPage struct {
	// NextSlot is the StartSlot of the next page, or 0 after the last one.
	NextSlot uint64
	States   []receipt.State
}

// EncodeStrandedPage returns the encoding of the page that has the concatenated encodedStates.
func EncodeStrandedPage(nextSlot uint64, encodedStates []byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, nextSlot), encodedStates...)
}

// ParseStrandedPage decodes a result of EncodeStrandedPage.
func ParseStrandedPage(encoded []byte) (StrandedPage, error) {
	reader := codec.NewReader(encoded)
	nextSlot := reader.ReadUint64()
	states, err := ParseStates(reader.ReadFixed(reader.Len()))
	return StrandedPage{nextSlot, states}, cmp.Or(reader.Finish(), err)
}

// ParseStates decodes concatenated states.
func ParseStates(encoded []byte) (states []receipt.State, err error) {
	for offset := 0; offset < len(encoded) && err == nil; {
		states = append(states, receipt.State{})
		offset, err = states[len(states)-1].DecodeAt(encoded, offset)
	}
	return states, err
}

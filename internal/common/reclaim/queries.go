package reclaim

import (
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
	// QueryUnlocated has no body, and returns the JSON of an Unlocated.
	QueryUnlocated = "retirement/unlocated"
)

// MaxUnlocatedDigests bounds Unlocated.Digests.
const MaxUnlocatedDigests = 1024

// Progress is how far a ledger has taken the retirements.
type Progress struct {
	// Seals maps each ledger that it has sealed to the senders of the Sealed messages that it has applied, itself included.
	Seals map[label.LedgerID]label.Set `json:"seals"`
	// IsResolving means that an open order can still strand an entry without a further Sealed message.
	IsResolving bool `json:"is_resolving"`

	Clocks          map[label.LedgerID]receipt.Timestamp `json:"-"`
	HasParkedExport bool                                 `json:"-"`
	KeepsExports    bool                                 `json:"-"`
	EarlierSeals    label.Set                            `json:"-"`
}

// Unlocated describes the registry entries from before rules version 3 whose state the issuer has not learned.
type Unlocated struct {
	Count int `json:"count"`
	// Digests holds the first MaxUnlocatedDigests of them.
	Digests []receipt.Digest `json:"digests"`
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
	page := StrandedPage{NextSlot: reader.ReadUint64()}
	for reader.Len() > 0 && reader.Err() == nil {
		var state receipt.State
		reader.Advance(state.DecodeAt(reader.Position()))
		page.States = append(page.States, state)
	}
	return page, reader.Finish()
}

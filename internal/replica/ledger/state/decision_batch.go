package state

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	batchDecisionCount = 16
	// A group is shorter than deadlineModulus, so it implies the first omittedIDSize bytes of an ID's deadline.
	omittedIDSize   = 5
	deadlineModulus = 1 << (8 * (TimeSize - omittedIDSize))
	idSuffixSize    = OrderIDSize - omittedIDSize
	// heightOffsetBits follow the source in one 32-bit word.
	heightOffsetBits = 24
)

// batchKey is a group's end and a batch's index in it.
type batchKey [TimeSize + 8]byte

func makeBatchKey(end receipt.Timestamp, index int) (key batchKey) {
	binary.BigEndian.AppendUint64(AppendTime(key[:0], end), uint64(index))
	return key
}

// decisionBatch is a height, then consecutive decisions of a group. Unused ones are zero.
type decisionBatch [HeightSize + batchDecisionCount*len(groupedDecision{})]byte

// groupedDecision is the suffix of a request ID, a state, a source, and the height's offset from that of the batch.
type groupedDecision [idSuffixSize + 1 + 4]byte

func (b *decisionBatch) getHeight() uint64 { return binary.BigEndian.Uint64(b[:]) }

// getEntry takes a position in the group.
func (b *decisionBatch) getEntry(position int) *groupedDecision {
	return (*groupedDecision)(b[HeightSize+position%batchDecisionCount*len(groupedDecision{}):])
}

func (b *decisionBatch) iterateEntries(yield func(*groupedDecision) bool) {
	for position := range batchDecisionCount {
		if entry := b.getEntry(position); entry.getState() == DecisionNone || !yield(entry) {
			return
		}
	}
}

// canSetEntry is false if height is too far above the batch's.
func (b *decisionBatch) canSetEntry(position int, height uint64) bool {
	return position%batchDecisionCount == 0 || height-b.getHeight() < 1<<heightOffsetBits
}

// setEntry does not keep the reason.
func (b *decisionBatch) setEntry(position int, id *receipt.OrderID, decided Decision, source label.LedgerID) {
	if position%batchDecisionCount == 0 {
		*b = decisionBatch{}
		binary.BigEndian.PutUint64(b[:], decided.Height)
	}
	entry, heightOffset := b.getEntry(position), decided.Height-b.getHeight()
	*entry.getIDSuffix(), entry[idSuffixSize] = *getIDSuffix(id), byte(decided.State)
	binary.BigEndian.PutUint32(entry[idSuffixSize+1:], uint32(source)<<heightOffsetBits|uint32(heightOffset))
}

func (b *decisionBatch) makeDecision(entry *groupedDecision) Decision {
	heightOffset := binary.BigEndian.Uint32(entry[idSuffixSize+1:]) % (1 << heightOffsetBits)
	return Decision{State: entry.getState(), Height: b.getHeight() + uint64(heightOffset)}
}

type idSuffix [idSuffixSize]byte

func getIDSuffix(id *receipt.OrderID) *idSuffix { return (*idSuffix)(id[omittedIDSize:]) }

func (d *groupedDecision) getIDSuffix() *idSuffix    { return (*idSuffix)(d[:]) }
func (d *groupedDecision) getState() DecisionState   { return DecisionState(d[idSuffixSize]) }
func (d *groupedDecision) getSource() label.LedgerID { return label.LedgerID(d[idSuffixSize+1]) }

// makeID takes the end of the decision's group.
func (d *groupedDecision) makeID(end receipt.Timestamp) (id receipt.OrderID) {
	lowDeadlineBits := binary.BigEndian.Uint64(d[:]) >> (8 * omittedIDSize)
	*getIDSuffix(&id) = *d.getIDSuffix()
	binary.BigEndian.PutUint64(id[:], uint64(end)-(uint64(end)-lowDeadlineBits)%deadlineModulus)
	return id
}

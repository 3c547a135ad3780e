package indexkey

import (
	"time"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// Stock marks the blocks that issue or redeem, and those that create or export a locked or frozen receipt.
	Stock uint64 = 0x94d049bb133111eb
	// Retirements marks the blocks with an EventLedgerFaulty or an EventReclaimed.
	Retirements uint64 = 0xd6e8feb86659fd93

	earlyDeliveries uint64 = 0xa0761d6478bd642f
)

// MaxClockLead bounds the difference of two ledgers' clocks that the keys of early deliveries cover. A destination refuses orders beyond it.
const MaxClockLead = 2 * time.Hour

// A time cell has 2^minCellBits to 2^maxCellBits microseconds, in steps of cellBitsStep. The largest exceeds MaxClockLead.
const minCellBits, maxCellBits, cellBitsStep = 15, 33, 3

func hashTimeCell(time receipt.Timestamp, cellBits int) uint64 {
	return earlyDeliveries ^ uint64(time>>cellBits)<<6 ^ uint64(cellBits)
}

// AppendEarlyDeliveryKeys appends the keys of a block that has received a message with a sendTime after its own blockTime.
// They are the two smallest time cells that cover the interval.
func AppendEarlyDeliveryKeys(keys []uint64, blockTime, sendTime receipt.Timestamp) []uint64 {
	cellBits := minCellBits
	for cellBits < maxCellBits && sendTime-blockTime > 1<<cellBits {
		cellBits += cellBitsStep
	}
	return append(keys, hashTimeCell(blockTime, cellBits), hashTimeCell(sendTime, cellBits))
}

// ListEarlyDeliveryKeys returns keys of which AppendEarlyDeliveryKeys gives one for each interval that contains time.
func ListEarlyDeliveryKeys(time receipt.Timestamp) (keys []uint64) {
	for cellBits := minCellBits; cellBits <= maxCellBits; cellBits += cellBitsStep {
		keys = append(keys, hashTimeCell(time, cellBits))
	}
	return keys
}

func appendStatementEventKeys(keys []uint64, event *message.Event) []uint64 {
	switch event.Kind {
	case message.EventIssued, message.EventRedeemed:
		return append(keys, Stock)
	case message.EventLedgerFaulty, message.EventReclaimed:
		keys = append(keys, Retirements)
	}
	for index := range event.Receipts {
		if terms := event.Receipts[index].State.Terms; terms.HasLock() || terms.HasFreeze() {
			return append(keys, Stock)
		}
	}
	return keys
}

package archive

import (
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// FindLatestSendTime returns the time of the last batch of delivery that is at most indexkey.MaxClockLead after blockTime, or 0.
func FindLatestSendTime(delivery *proof.Delivery, blockTime receipt.Timestamp) (latest receipt.Timestamp) {
	maxTime := blockTime.Add(indexkey.MaxClockLead)
	for index := range delivery.Batches {
		if sendTime := delivery.Batches[index].Time; sendTime <= maxTime {
			latest = max(latest, sendTime)
		}
	}
	return latest
}

// AppendEarlyDeliveryKeys appends index keys if one of a block's deliveries was sent after blockTime, as when the sender's clock is ahead.
func AppendEarlyDeliveryKeys(keys []uint64, blockTime receipt.Timestamp, deliveries []*proof.Delivery) []uint64 {
	latest := blockTime
	for _, delivery := range deliveries {
		latest = max(latest, FindLatestSendTime(delivery, blockTime))
	}
	if latest == blockTime {
		return keys
	}
	return indexkey.AppendEarlyDeliveryKeys(keys, blockTime, latest)
}

package gateway

import (
	"fmt"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/client"
)

// Each request reserves an estimate of its memory, and gets status 429 if that is not free (journal/gateway-memory.md).
const (
	// requestBytes covers a request's stacks, buffers and order.
	requestBytes = 32 << 10
	// A body is in memory about this many times: while its buffer grows, as text, and decoded.
	bodyBytesFactor = 4
	// tradeBytes covers a parsed trade with one input, apart from its text, and tradeInputBytes each further input.
	tradeBytes, tradeInputBytes = 1 << 10, 256
	// listedReceiptBytes is for a receipt of a listing, pageReceiptBytes for one of a response, and listedEventBytes for an event of a history.
	listedReceiptBytes, pageReceiptBytes, listedEventBytes = 1 << 10, 2 << 10, 2 << 10
	// maxPartReceipts are listed in about a third of a second. A longer list is read in parts.
	maxPartReceipts = 1 << 16
)

// The requests in progress get a third of the memory. The rest is for their reserve, garbage, the caches and the order store.
const (
	requestMemoryDivisor = 3
	// The listCache, all bodies, and the running trades of one file each get at most this fraction of the memory.
	bufferMemoryDivisor = 16
	// The listing for a list's totals gets at most this fraction.
	totalsMemoryDivisor = 4
)

// memoryBudget divides the memory of a gateway.
type memoryBudget struct {
	requests *sharedLimit
	// bufferBytes is 1/bufferMemoryDivisor of the memory.
	bufferBytes int64
	// maxPartReceipts bounds a part that is read for a page, and maxSummedReceipts a list with totals.
	maxPartReceipts, maxSummedReceipts int
}

func newMemoryBudget(totalBytes int64) memoryBudget {
	bufferBytes := totalBytes / bufferMemoryDivisor
	partReceipts, summedReceipts := min(bufferBytes/listedReceiptBytes, maxPartReceipts), totalBytes/totalsMemoryDivisor/listedReceiptBytes
	return memoryBudget{newSharedLimit(totalBytes / requestMemoryDivisor), bufferBytes, int(partReceipts), int(summedReceipts)}
}

// newSlots keeps one kind of waiting request from reserving all the memory.
func (b *memoryBudget) newSlots(maxCount int64) *sharedLimit {
	const slotKindCount = 3
	return newSharedLimit(min(maxCount, b.requests.limit/requestBytes/slotKindCount))
}

func (b *memoryBudget) newReservation(tokenName string) *memoryReservation {
	return &memoryReservation{limit: b.requests, tokenName: tokenName}
}

// memoryReservation is safe for concurrent use.
type memoryReservation struct {
	limit         *sharedLimit
	tokenName     string
	reservedBytes atomic.Int64
}

func (r *memoryReservation) reserveBytes(count int64) error {
	if usedBytes, isAcquired := r.limit.tryAcquire(r.tokenName, count); !isAcquired {
		return fmt.Errorf("%w: the requests in progress would need %d bytes of memory, limit is %d", client.ErrOverloaded, usedBytes, r.limit.limit)
	}
	r.reservedBytes.Add(count)
	return nil
}

func (r *memoryReservation) reserveListedReceipts(receiptCount int) error {
	return r.reserveBytes(int64(receiptCount) * listedReceiptBytes)
}

func (r *memoryReservation) releaseBytes() {
	r.limit.releaseAmount(r.tokenName, r.reservedBytes.Swap(0))
}

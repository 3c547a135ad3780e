package auditor

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// BenchmarkTransfers gives a tracker the feeds of 300,000 transfers/s on 40 ledgers, one poll at a time. Use -benchtime 100x.
func BenchmarkTransfers(b *testing.B) {
	const ledgerCount, receiptCount, hotCount, transfersPerPoll = 40, 11_000_000, 220_000, 120_000
	random, tracker := rand.New(rand.NewPCG(1, 1)), newTracker(DefaultOptions().MaxReceipts)
	controllers, versions := make([]label.LedgerID, receiptCount), make([]uint32, receiptCount)
	pollCount := uint64(0)
	for b.Loop() {
		b.StopTimer()
		pollCount++
		writers := new([ledgerCount][ledgerCount]auditquery.ObservationWriter) // by receiver and author
		for range transfersPerPoll {
			index := random.IntN([...]int{hotCount, hotCount, hotCount, receiptCount}[random.IntN(4)])
			source, exported, orderID := controllers[index], message.ReceiptVersion{Version: uint64(versions[index])}, receipt.OrderID{}
			destination := (source + 1 + label.LedgerID(random.IntN(ledgerCount-1))) % ledgerCount
			binary.BigEndian.PutUint64(exported.ID[:], uint64(index))
			binary.BigEndian.PutUint64(orderID[:], random.Uint64())
			writers[destination][source].AddObservation(message.KindExport, &orderID, exported)
			writers[source][destination].AddObservation(message.KindSettle, &orderID, exported)
			controllers[index], versions[index] = destination, versions[index]+1
		}
		b.StartTimer()
		var followers sync.WaitGroup
		for receiver := range label.LedgerID(ledgerCount) {
			var block []byte
			for author := range label.LedgerID(ledgerCount) {
				writers[receiver][author].FinishBatch(author, pollCount)
				block = append(block, writers[receiver][author].Block...)
			}
			followers.Go(func() {
				if _, suspects, err := tracker.addBlock(receiver, block, false); err != nil || len(suspects) > 0 {
					b.Errorf("suspects are %v and error is %v, expected none", suspects, err)
				}
			})
		}
		followers.Wait()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(pollCount*transfersPerPoll), "ns/transfer")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(tracker.exports.receipts.countEntries()), "bytes/receipt")
}

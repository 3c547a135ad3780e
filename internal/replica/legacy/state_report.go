package legacy

import (
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// An issuer lacks the preimages of the digests that it has registered before rulesVersion3. So once both have those
// rules, each other ledger reports its states with that issuer's backing, one range of slots per StateQuery.
const slotsPerStateReport = 1024

// beginStateReports starts the reports in both directions. A ledger on earlier rules drops the messages, and starts them at its own upgrade.
func (l *Ledger) beginStateReports() {
	for peer := range l.knownLedgers.Subtract(label.NewSet(l.id)).All() {
		l.sendMessage(peer, &message.Message{Kind: message.KindStateQuery}, false)
		l.sendMessage(peer, &message.Message{Kind: message.KindStateReport}, false)
	}
}

func (l *Ledger) handleStateQuery(issuer label.LedgerID) {
	if l.rulesVersion < rulesVersion3 {
		return
	}
	start, report := uint64(l.getLedgerCounter(settingReportedSlots, issuer)), message.Message{Kind: message.KindStateReport}
	l.addToLedgerCounter(settingReportedSlots, issuer, slotsPerStateReport)
	isLastRange := l.receipts.ScanRange(start, start+slotsPerStateReport, func(key, head []byte) {
		l.decodeRecord(receipt.ID(key), head, &l.record)
		if l.record.state.Backing.Contains(issuer) {
			report.Payload = append(report.Payload, l.record.encodedState...)
		}
	})
	if !isLastRange || len(report.Payload) > 0 {
		l.sendMessage(issuer, &report, false)
	}
}

// handleStateReport needs no trust in the author, because only a registered digest selects a state.
func (l *Ledger) handleStateReport(report *preparedMessage) {
	if l.rulesVersion < rulesVersion3 {
		return
	}
	var preimage reclaim.Preimage
	for offset := 0; offset < len(report.Payload); {
		var err error
		offset, err = preimage.State.DecodeAt(report.Payload, offset)
		if err != nil || preimage.State.Terms != nil {
			return
		}
		if digest := preimage.State.Digest(); preimage.State.Controller == report.Author && hasKey(l.registry, digest[:]) {
			l.preimages.Put(digest[:], l.preimageEncoder.encodeRecord(&preimage))
		}
	}
	l.sendMessage(report.Author, &message.Message{Kind: message.KindStateQuery}, false)
}

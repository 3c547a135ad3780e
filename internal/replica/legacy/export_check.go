package legacy

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// decisionHorizon is how long before its deadline a destination can settle an order.
const decisionHorizon = 2 * message.MaxLifetime

// maxExportBytes lets the evidence of any two Exports that other ledgers have saved fit in a request.
const maxExportBytes = maxProvableStatementBytes / 2

// exportSummary is what a destination checks in one source's Export.
type exportSummary struct {
	orderID        receipt.OrderID
	author         label.LedgerID
	header         receipt.OrderHeader
	sources        label.Set
	highestVersion uint64
	encoded        []byte
	// These are the unions over the Export's labels.
	ledgers, removed, disputedBy label.Set
}

func (s *exportSummary) summarizeExport(export *preparedMessage) {
	s.orderID, s.encoded = export.OrderID, export.encoded
	s.header = export.Order.Header
	s.author, s.sources, s.highestVersion = export.Author, export.sources, 0
	// A dishonest source could omit itself or an issuer from the labels to pass the trust check,
	// so they are added here.
	s.ledgers = export.issuers.Union(label.NewSet(export.Author, s.header.Destination))
	s.removed, s.disputedBy = label.Set{}, label.Set{}
	for index := range export.States {
		sent := &export.Labels[index]
		s.highestVersion = max(s.highestVersion, export.States[index].Version)
		s.ledgers, s.removed, s.disputedBy = s.ledgers.Union(sent.Ledgers()), s.removed.Union(sent.Removed), s.disputedBy.Union(sent.DisputedBy)
	}
}

// checkExport returns the reason for refusal that one source's Export gives by itself.
func (l *Ledger) checkExport(export *exportSummary) message.Reason {
	switch deadline := export.orderID.Deadline(); {
	case l.block.Time > deadline:
		return message.ReasonExpired
	case l.block.Time.Add(decisionHorizon) < deadline:
		// This bounds the part of the archive that must lack a settlement for the order to have expired.
		return message.ReasonClockSkew
	case l.isRetired():
		return message.ReasonDestinationFaulty
	case l.faulty.Contains(export.author) || export.sources.Intersects(l.retired):
		return message.ReasonSourceFaulty
	case export.highestVersion > receipt.MaxInputVersion:
		return message.ReasonVersionLimit
	case !export.ledgers.Union(export.removed).IsSubsetOf(l.knownLedgers):
		return message.ReasonUnknownLedger
	case l.rulesVersion >= rulesVersion3 && len(export.encoded) > maxExportBytes && export.author != l.id:
		return message.ReasonLabelsTooLarge
	}
	return l.checkLabel(&export.header, export.ledgers, export.disputedBy)
}

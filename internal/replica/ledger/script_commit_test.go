package ledger_test

import (
	"fmt"
	"math"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// cancelOrder submits a Cancel to the order's destination, or to the given ledger. The signer defaults to the first owner.
func (s *script) cancelOrder(a *arguments) {
	cancelled := s.orders[a.values[0]]
	request := &message.Request{Kind: message.RequestCancel, CancelledOrder: cancelled.request.Order}
	request.Signer = s.getOwner(a.getString("signer", s.names[cancelled.states[0].Owner]))
	receiver := parseLedger(a.getString("ledger", formatLedger(request.CancelledOrder.Header.Destination)))
	request.OwnerSignature = symbolic.Signer(request.Signer).Sign(s.addressRequest(receiver, request))
	if a.getBool("bad-signature") {
		request.OwnerSignature[0]++
	}
	s.submitAndReport(receiver, request)
}

// formatRegistration is empty if event certifies the header and the outputs of its order.
func (s *script) formatRegistration(at label.LedgerID, event *message.Event) string {
	order := s.orders[s.names[event.ID]]
	header := &order.request.Order.Header
	outputs, _ := receipt.ApplyOrder(order.id, &order.request.Order, order.states)
	if event.Ledger != header.Destination || event.Ledgers != header.Issuers || event.OutputsHash != receipt.HashRegisteredOutputs(outputs, at) {
		return "with other outputs"
	}
	return ""
}

// printRegistration prints what each of the given issuers tells a client that waits for an order.
func (s *script) printRegistration(a *arguments) {
	order := s.orders[a.values[0]]
	header := &order.request.Order.Header
	for id := range a.getLedgers("ledger").All() {
		status := "unknown"
		switch height, isOpen := s.nodes[id].FindRegistration(order.id); {
		case height > 0:
			status = "registered"
		case s.nodes[id].NewUndoneOrderFinder()(order.id):
			status = "undone"
		case s.nodes[id].IsOrderAbandoned(order.id, header.Destination, header.Issuers):
			status = "abandoned"
		case isOpen:
			status = "open"
		}
		s.printLine(formatLedger(id)+":", a.values[0], "is", status)
	}
}

// printRegistry prints the reservations and the stranded entries of each given issuer.
func (s *script) printRegistry(a *arguments) {
	for _, name := range a.values {
		target := s.nodes[parseLedger(name)]
		target.ScanReservations(func(reserved issuer.Reservation) bool {
			fields := []string{name + ":", "reservation", s.names[reserved.OrderID]}
			for _, input := range reserved.Inputs {
				fields = append(fields, s.names[input.ID])
			}
			s.printLine(fields...)
			return true
		})
		target.ScanStranded(target.RetiredLedgers(), 0, math.MaxUint32, func(stranded *receipt.State) {
			s.printLine(name+":", "stranded", s.names[stranded.ID], fmt.Sprint("version=", stranded.Version), s.names[stranded.Owner], formatBacking(stranded.Backing))
		})
	}
}

// sealNamedLedger submits the retirement of a ledger to the given ones.
func (s *script) sealNamedLedger(a *arguments) {
	s.isRetiring = true
	for receiver := range a.getLedgers("ledger").All() {
		s.sealLedger(parseLedger(a.values[0]), receiver)
	}
	s.isRetiring = false
}

// retireNamedLedgers runs the authority's command, which must leave all the metal of the remaining issuers live.
func (s *script) retireNamedLedgers(a *arguments) {
	var retired label.Set
	for _, name := range a.values {
		retired.Add(parseLedger(name))
	}
	s.isRetiring = true
	s.retireAndCheck(retired)
	s.isRetiring = false
}

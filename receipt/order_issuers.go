package receipt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
)

// An issuer sees only the items that carry its backing. The header tells it who the other issuers are, and
// how many inputs it must have reserved before it confirms or settles the order.

const (
	// issuersFlag shares the byte of the mode. The headers of rules versions 0 to 3 lack it.
	issuersFlag = 0x80
	// singleTransferFlag distinguishes the routing key of a single transfer from 0, which all other orders have.
	singleTransferFlag = 0x80
	// RoutingKeyOffset locates the routing key in an order ID.
	RoutingKeyOffset = 8
)

// singleInputCounts starts with the inputCounts of every order that has one input per issuer.
var singleInputCounts = strings.Repeat("\x01", label.MaxLedgers)

// NamesIssuers is false for a header that an earlier release has signed, and before SetIssuers.
func (h *OrderHeader) NamesIssuers() bool { return !h.Issuers.IsEmpty() }

// SetIssuers completes the header and each Merge from the states of all the inputs. It must follow the last change to Items.
func (o *Order) SetIssuers(states []State) {
	o.Header.Issuers, o.Header.inputCounts = countInputsByIssuer(states)
	o.Header.routingKey = o.computeRoutingKey()
	o.declareMergedShares(states)
}

// HasIssuersOf reports whether h has exactly the issuers of states, which are all the inputs.
func (h *OrderHeader) HasIssuersOf(states []State) bool {
	issuers, inputCounts := countInputsByIssuer(states)
	return h.Issuers == issuers && h.inputCounts == inputCounts
}

// CountInputsOf returns the number of inputs that carry the backing of issuer.
func (h *OrderHeader) CountInputsOf(issuer label.LedgerID) int {
	if h.Issuers.Contains(issuer) && h.inputCounts != "" && strings.HasPrefix(singleInputCounts, h.inputCounts) {
		return 1
	}
	counts := []byte(h.inputCounts)
	for member := range h.Issuers.All() {
		count, size := binary.Uvarint(counts)
		if member == issuer {
			return int(count)
		}
		counts = counts[size:]
	}
	return 0
}

func countInputsByIssuer(states []State) (issuers label.Set, inputCounts string) {
	if len(states) == 1 {
		issuers = states[0].Backing.Issuers()
		return issuers, singleInputCounts[:issuers.Len()]
	}
	var counts [label.MaxLedgers]uint16
	for index := range states {
		for _, share := range states[index].Backing {
			issuers.Add(share.Issuer)
			counts[share.Issuer]++
		}
	}
	encoded := make([]byte, 0, 32)
	for issuer := range issuers.All() {
		encoded = codec.AppendCount(encoded, int(counts[issuer]))
	}
	return issuers, string(encoded)
}

func (o *Order) computeRoutingKey() byte {
	if !o.IsSingleTransfer() {
		return 0
	}
	return singleTransferFlag | o.Items[0].Inputs[0].ID[0]
}

// HasRoutingKey is true for the ID of a single transfer, whose routing key has the low bits of its receipt ID's
// first byte. It is false for every other order that names its issuers, and arbitrary for other IDs.
func (id *OrderID) HasRoutingKey() bool { return id[RoutingKeyOffset]&singleTransferFlag != 0 }

// NewOrderID combines the deadline and the routing key of h with hash. With that key, a message
// that has only the ID of a single transfer still selects the partition of its receipt.
func (h *OrderHeader) NewOrderID(hash [32]byte) OrderID {
	id := NewOrderID(h.Deadline, hash)
	if h.NamesIssuers() {
		id[RoutingKeyOffset] = h.routingKey
	}
	return id
}

func (h *OrderHeader) appendIssuers(buffer []byte) []byte {
	return append(append(h.Issuers.AppendTo(buffer), h.inputCounts...), h.routingKey)
}

func (h *OrderHeader) decodeIssuers(reader *codec.Reader) {
	reader.Advance(h.Issuers.DecodeAt(reader.Position()))
	encoded, start := reader.Position()
	h.inputCounts = singleInputCounts[:h.Issuers.Len()]
	if end := start + len(h.inputCounts); end <= len(encoded) && string(encoded[start:end]) == h.inputCounts {
		reader.Advance(end, nil)
	} else {
		for range h.Issuers.Len() {
			if reader.ReadBounded("issuer's input count", MaxInputs) == 0 {
				reader.Failf("an issuer's input count is 0")
			}
		}
		h.inputCounts = string(reader.SliceFrom(start))
	}
	h.routingKey = reader.ReadUint8()
	if !h.NamesIssuers() {
		reader.Failf("the header's issuers are present but empty")
	}
}

// validateIssuers checks the parts of the header that SetIssuers sets, as far as the items of o show.
func (o *Order) validateIssuers(ledgerCount int, isComplete bool) error {
	header, expectedKey := &o.Header, byte(0)
	if isComplete {
		expectedKey = o.computeRoutingKey()
	}
	for index := range o.Items {
		if item := &o.Items[index]; (len(item.mergedShares) > 0) != (item.Type == Merge && header.NamesIssuers()) {
			return fmt.Errorf("item %d does not match the header; call SetIssuers after the last change to the items", index)
		}
	}
	switch {
	case !header.NamesIssuers():
		if slices.ContainsFunc(o.Items, func(item Item) bool { return item.isExtended() }) {
			return errors.New("an item has terms or named signers, but the header names no issuers")
		}
	case !header.Issuers.IsSubsetOf(label.NewRangeSet(ledgerCount)):
		return fmt.Errorf("issuers are %v, expected ledgers below %d", header.Issuers, ledgerCount)
	case len(header.inputCounts) < header.Issuers.Len() || header.routingKey != expectedKey:
		return errors.New("the header does not match the items; call SetIssuers after the last change to them")
	}
	return nil
}

// Package label implements the trust label of a receipt: the graph of the
// ledgers that could have corrupted it. A label has at most one entry per
// ledger, whatever the receipt's hop count.
//
// Operations modify their receiver and reuse its memory. Assigning a Label
// shares its entries; use Clone or CopyFrom for an independent copy.
package label

import (
	"fmt"
	"slices"
	"strings"
)

// Entry is one vertex of a label's graph.
type Entry struct {
	Ledger LedgerID
	// From holds the ledgers that passed the receipt to Ledger, never Ledger itself.
	From Set
}

// Edge records that ledger From passed the receipt to ledger To.
type Edge struct {
	From LedgerID `json:"from"`
	To   LedgerID `json:"to"`
}

// Label names the ledgers that a receipt's holder must trust. The zero value
// is the empty label, which is the identity of Join.
type Label struct {
	// Entries is the graph, sorted by ledger. Both ends of each edge have an entry.
	Entries []Entry
	// Removed holds the ledgers that endorsements dropped. It is disjoint from the graph.
	Removed Set
	// DisputedBy holds the issuers that dispute the receipt. A read adds the ledgers
	// of the graph that have not answered a challenge in time.
	DisputedBy Set
}

// New returns the label of a receipt that issuer has just issued.
func New(issuer LedgerID) Label { return Label{Entries: []Entry{{Ledger: issuer}}} }

// Reset makes l the empty label and keeps its memory.
func (l *Label) Reset() { *l = Label{Entries: l.Entries[:0]} }

// CopyFrom makes l an independent copy of other.
func (l *Label) CopyFrom(other *Label) {
	*l = Label{Entries: append(l.Entries[:0], other.Entries...), Removed: other.Removed, DisputedBy: other.DisputedBy}
}

// Clone returns an independent copy of l.
func (l *Label) Clone() Label {
	var clone Label
	clone.CopyFrom(l)
	return clone
}

// Equal reports whether l and other have the same graph, Removed and DisputedBy.
func (l *Label) Equal(other *Label) bool {
	return l.Removed == other.Removed && l.DisputedBy == other.DisputedBy && slices.Equal(l.Entries, other.Entries)
}

// Size returns the number of entries.
func (l *Label) Size() int { return len(l.Entries) }

// Ledgers returns the vertices of the graph.
func (l *Label) Ledgers() Set {
	var ledgers Set
	for index := range l.Entries {
		ledgers.Add(l.Entries[index].Ledger)
	}
	return ledgers
}

// Edges returns the edges sorted by To, then From. The result is never nil.
func (l *Label) Edges() []Edge {
	edges := []Edge{}
	for _, entry := range l.Entries {
		for from := range entry.From.All() {
			edges = append(edges, Edge{From: from, To: entry.Ledger})
		}
	}
	return edges
}

// AddLedger adds ledger to the graph and deletes it from Removed.
func (l *Label) AddLedger(ledger LedgerID) { l.insertEntry(0, ledger) }

// AddLedgers calls AddLedger for each member of ledgers.
func (l *Label) AddLedgers(ledgers Set) {
	index := 0
	for ledger := range ledgers.All() {
		index = l.insertEntry(index, ledger)
	}
}

// AddEdge adds both ledgers to the graph and, unless they are equal, the edge between them.
func (l *Label) AddEdge(from, to LedgerID) {
	l.AddLedger(from)
	if from != to {
		index := l.insertEntry(0, to)
		l.Entries[index].From.Add(from)
	}
}

// Join sets l to the union of l and other, with Removed reduced by the graph's
// ledgers. The operation is commutative, associative and idempotent.
func (l *Label) Join(other *Label) {
	index := 0
	for _, entry := range other.Entries {
		index = l.insertEntry(index, entry.Ledger)
		l.Entries[index].From = l.Entries[index].From.Union(entry.From)
	}
	l.Removed = l.Removed.Union(other.Removed).Subtract(l.Ledgers())
	l.DisputedBy = l.DisputedBy.Union(other.DisputedBy)
}

// Endorse replaces the graph with an edge from each issuer to controller, moves
// every other ledger to Removed and returns those ledgers. It is sound only
// for a state that all its issuers have confirmed.
func (l *Label) Endorse(issuers Set, controller LedgerID) (dropped Set) {
	retained := issuers
	retained.Add(controller)
	issuers.Remove(controller)
	dropped = l.Ledgers().Subtract(retained)
	l.Removed = l.Removed.Union(dropped).Subtract(retained)
	l.Entries = l.Entries[:0]
	for ledger := range retained.All() {
		entry := Entry{Ledger: ledger}
		if ledger == controller {
			entry.From = issuers
		}
		l.Entries = append(l.Entries, entry)
	}
	return dropped
}

// insertEntry returns the index of ledger's entry, which it creates if needed.
// Entries before start must have lower ledger IDs.
func (l *Label) insertEntry(start int, ledger LedgerID) int {
	index := start
	for index < len(l.Entries) && l.Entries[index].Ledger < ledger {
		index++
	}
	if index == len(l.Entries) || l.Entries[index].Ledger != ledger {
		l.Entries = append(l.Entries, Entry{})
		copy(l.Entries[index+1:], l.Entries[index:])
		l.Entries[index].Ledger, l.Entries[index].From = ledger, Set{}
		l.Removed.Remove(ledger)
	}
	return index
}

// String returns l in the form "{0,2} edges=0>2 removed={1}" without its empty parts.
func (l Label) String() string {
	var text strings.Builder
	text.WriteString(l.Ledgers().String())
	separator := " edges="
	for _, edge := range l.Edges() {
		fmt.Fprintf(&text, "%s%d>%d", separator, edge.From, edge.To)
		separator = ","
	}
	if !l.Removed.IsEmpty() {
		fmt.Fprintf(&text, " removed=%v", l.Removed)
	}
	if !l.DisputedBy.IsEmpty() {
		fmt.Fprintf(&text, " disputed_by=%v", l.DisputedBy)
	}
	return text.String()
}

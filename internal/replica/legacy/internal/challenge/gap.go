package challenge

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxReturnedOrders keeps the statements of a Gap within one Relay.
const maxReturnedOrders = proof.MaxRelayStatements - 2

// Gap says that a ledger exported a receipt to another ledger, and also exported a
// higher version of it. If the ledger is honest, the receipt came back in between,
// by a statement of another ledger: the arrival. A Gap is no Evidence, because
// nobody can prove that an arrival does not exist.
type Gap struct {
	Exporter                    label.LedgerID
	Receipt                     receipt.ID
	FirstVersion, SecondVersion uint64
	// FirstOrder exported FirstVersion, at the exporter's block time FirstTime.
	FirstOrder receipt.OrderID
	FirstTime  receipt.Timestamp
	// ReturnedOrders were refused by the exporter, so their Exports are no arrivals.
	ReturnedOrders []receipt.OrderID
}

// IsArrival reports whether statement brought the receipt back to the exporter.
func (g *Gap) IsArrival(statement *transition.Statement) bool {
	state := FindState(statement, g.Receipt)
	switch {
	case state == nil || statement.Author == g.Exporter:
		return false
	case statement.Kind == message.KindReturn:
		return statement.OrderID == g.FirstOrder
	}
	return statement.Kind == message.KindExport && statement.Order.Header.Destination == g.Exporter &&
		g.FirstVersion < state.Version && state.Version < g.SecondVersion && !slices.Contains(g.ReturnedOrders, statement.OrderID)
}

// FindState returns the state of receipt id among the States of statement, or nil.
func FindState(statement *transition.Statement, id receipt.ID) *receipt.State {
	index := slices.IndexFunc(statement.States, func(state receipt.State) bool { return state.ID == id })
	if index < 0 {
		return nil
	}
	return &statement.States[index]
}

// Equal reports whether all fields of g and other are equal.
func (g *Gap) Equal(other *Gap) bool { return slices.Equal(g.AppendTo(nil), other.AppendTo(nil)) }

func (g *Gap) computeDigest(tag string, network receipt.NetworkID) proof.Hash {
	return sha256.Sum256(g.AppendTo(append([]byte(tag), network[:]...)))
}

// AppendTo appends the canonical encoding of g.
func (g *Gap) AppendTo(buffer []byte) []byte {
	buffer = append(append(buffer, byte(g.Exporter)), g.Receipt[:]...)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, g.FirstVersion), g.SecondVersion)
	buffer = binary.BigEndian.AppendUint64(append(buffer, g.FirstOrder[:]...), uint64(g.FirstTime))
	buffer = codec.AppendCount(buffer, len(g.ReturnedOrders))
	for _, order := range g.ReturnedOrders {
		buffer = append(buffer, order[:]...)
	}
	return buffer
}

// Decode reads g from reader.
func (g *Gap) Decode(reader *codec.Reader) {
	g.Exporter = label.LedgerID(reader.ReadUint8())
	reader.ReadInto(g.Receipt[:])
	g.FirstVersion = reader.ReadUvarint()
	g.SecondVersion = reader.ReadUvarint()
	reader.ReadInto(g.FirstOrder[:])
	g.FirstTime = receipt.Timestamp(reader.ReadUint64())
	g.ReturnedOrders = make([]receipt.OrderID, reader.ReadCount("returned order", maxReturnedOrders))
	for index := range g.ReturnedOrders {
		reader.ReadInto(g.ReturnedOrders[index][:])
	}
}

// ProvenGap is a Gap with the exporter's statements that show it: the two Exports, and
// a Return of each of ReturnedOrders.
type ProvenGap struct {
	Gap
	Statements []proof.StatementProof
}

// move is a proven statement and its state of one receipt.
type move struct {
	*transition.Statement
	proven *proof.StatementProof
	state  *receipt.State
}

// FindGaps returns the gaps between successive Exports of receipt id by one ledger for
// which statements have no arrival, highest version first. It verifies no proof.
func FindGaps(id receipt.ID, statements []proof.StatementProof) (gaps []ProvenGap) {
	var moves []move
	for index := range statements {
		statement, err := transition.ParseStatement(statements[index].Network(), statements[index].Author(), statements[index].Message)
		if err == nil && FindState(statement, id) != nil {
			moves = append(moves, move{statement, &statements[index], FindState(statement, id)})
		}
	}
	slices.SortStableFunc(moves, func(a, b move) int { return cmp.Compare(b.state.Version, a.state.Version) })
	// unmatched holds, for each author and variant, the Exports for which no lower departure has been seen.
	// A state with another variant is a forgery under the same ID, which an honest ledger can hold too.
	unmatched := map[exportSeries][]move{}
	for _, first := range moves {
		if first.Kind != message.KindExport {
			continue
		}
		series := exportSeries{first.Author, first.state.ComputeVariant(first.Author)}
		later := unmatched[series]
		for ; len(later) > 0 && later[0].state.Version > first.state.Version && first.Order.Header.Destination != first.Author; later = later[1:] {
			between := selectVersions(moves, first.state.Version, later[0].state.Version)
			gap := proveGap(first, later[0], between)
			if !slices.ContainsFunc(between, func(other move) bool { return gap.IsArrival(other.Statement) }) {
				gaps = append(gaps, gap)
			}
		}
		unmatched[series] = append(later, first)
	}
	slices.SortStableFunc(gaps, func(a, b ProvenGap) int { return cmp.Compare(b.SecondVersion, a.SecondVersion) })
	return gaps
}

type exportSeries struct {
	author  label.LedgerID
	variant receipt.Variant
}

// selectVersions returns the moves from minVersion to below endVersion. moves has the highest version first.
func selectVersions(moves []move, minVersion, endVersion uint64) []move {
	findFirstBelow := func(version uint64) int {
		return sort.Search(len(moves), func(index int) bool { return moves[index].state.Version < version })
	}
	return moves[findFirstBelow(endVersion):findFirstBelow(minVersion)]
}

func proveGap(first, second move, moves []move) ProvenGap {
	gap := ProvenGap{Statements: []proof.StatementProof{*first.proven, *second.proven}, Gap: Gap{
		Exporter: first.Author, Receipt: first.state.ID, FirstVersion: first.state.Version, SecondVersion: second.state.Version,
		FirstOrder: first.OrderID, FirstTime: first.proven.Time,
	}}
	for _, other := range moves {
		isRefusal := other.Kind == message.KindReturn && other.Author == gap.Exporter
		isBetween := gap.FirstVersion < other.state.Version && other.state.Version < gap.SecondVersion
		if isRefusal && isBetween && len(gap.ReturnedOrders) < maxReturnedOrders && !slices.Contains(gap.ReturnedOrders, other.OrderID) {
			gap.ReturnedOrders = append(gap.ReturnedOrders, other.OrderID)
			gap.Statements = append(gap.Statements, *other.proven)
		}
	}
	return gap
}

package label_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
)

// The IDs are few, so that labels overlap, and cover every word of a Set.
var ledgerGenerator = rapid.SampledFrom([]label.LedgerID{0, 1, 2, 7, 8, 63, 64, 130, 255})

var setGenerator = rapid.Map(rapid.SliceOfN(ledgerGenerator, 0, 4), func(ledgers []label.LedgerID) label.Set {
	return label.NewSet(ledgers...)
})

var labelGenerator = rapid.Custom(func(t *rapid.T) label.Label {
	generated := label.Label{Removed: setGenerator.Draw(t, "removed"), DisputedBy: setGenerator.Draw(t, "disputedBy")}
	for range rapid.IntRange(0, 6).Draw(t, "edgeCount") {
		generated.AddEdge(ledgerGenerator.Draw(t, "from"), ledgerGenerator.Draw(t, "to"))
	}
	return generated
})

func joinLabels(first, second label.Label) label.Label {
	joined := first.Clone()
	joined.Join(&second)
	return joined
}

func assertEqual(t rapid.TB, property string, actual, expected label.Label) {
	t.Helper()
	if !actual.Equal(&expected) {
		t.Fatalf("%s: label is %v, expected %v", property, actual, expected)
	}
}

func TestJoinLaws(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := labelGenerator.Draw(t, "a"), labelGenerator.Draw(t, "b"), labelGenerator.Draw(t, "c")
		assertEqual(t, "commutativity", joinLabels(a, b), joinLabels(b, a))
		assertEqual(t, "associativity", joinLabels(joinLabels(a, b), c), joinLabels(a, joinLabels(b, c)))
		assertEqual(t, "idempotence", joinLabels(a, a), a)
		assertEqual(t, "identity", joinLabels(label.Label{}, a), a)
	})
}

func TestJoinIsTheUnion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := labelGenerator.Draw(t, "a"), labelGenerator.Draw(t, "b")
		expected := label.Label{Removed: a.Removed.Union(b.Removed), DisputedBy: a.DisputedBy.Union(b.DisputedBy)}
		expected.AddLedgers(a.Ledgers().Union(b.Ledgers()))
		for _, edge := range append(a.Edges(), b.Edges()...) {
			expected.AddEdge(edge.From, edge.To)
		}
		joined := joinLabels(a, b)
		assertEqual(t, "union", joined, expected)
		if joined.Removed.Intersects(joined.Ledgers()) {
			t.Fatalf("label %v has a removed ledger in its graph", joined)
		}
	})
}

func TestEndorseRecordsEveryDroppedLedger(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		before := labelGenerator.Draw(t, "label")
		issuers, controller := setGenerator.Draw(t, "issuers"), ledgerGenerator.Draw(t, "controller")
		expected := label.Label{Removed: before.Removed.Union(before.Ledgers()), DisputedBy: before.DisputedBy}
		expected.AddLedger(controller)
		for issuer := range issuers.All() {
			expected.AddEdge(issuer, controller)
		}
		endorsed := before.Clone()
		if dropped := endorsed.Endorse(issuers, controller); dropped != before.Ledgers().Subtract(expected.Ledgers()) {
			t.Fatalf("Endorse changed %v to %v and returned %v", before, endorsed, dropped)
		}
		assertEqual(t, "endorsement", endorsed, expected)
	})
}

func TestSizeEqualsDistinctLedgerCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		controller := ledgerGenerator.Draw(t, "issuer")
		current, visited := label.New(controller), map[label.LedgerID]bool{controller: true}
		for _, destination := range rapid.SliceOfN(ledgerGenerator, 500, 500).Draw(t, "hops") {
			current.AddEdge(controller, destination)
			controller, visited[destination] = destination, true
			if current.Size() != len(visited) {
				t.Fatalf("size is %d after visiting %d ledgers", current.Size(), len(visited))
			}
		}
	})
}

func TestCompleteGraphOf40LedgersFits512Bytes(t *testing.T) {
	var complete label.Label
	for from := range label.NewRangeSet(40).All() {
		for to := range label.NewRangeSet(40).All() {
			complete.AddEdge(from, to)
		}
	}
	if size := len(complete.AppendTo(nil)); complete.Size() != 40 || size > 512 {
		t.Fatalf("label has %d entries and %d bytes, expected 40 and at most 512", complete.Size(), size)
	}
}

func TestNewRangeSet(t *testing.T) {
	var expected label.Set
	for count := range label.MaxLedgers + 1 {
		if actual := label.NewRangeSet(count); actual != expected || actual.Len() != count {
			t.Fatalf("NewRangeSet(%d) is %v", count, actual)
		}
		expected.Add(label.LedgerID(count))
	}
}

func TestEncodingsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := labelGenerator.Draw(t, "label")
		fromBinary, binaryErr := label.ParseLabel(original.AppendTo(nil))
		text, marshalErr := json.Marshal(original)
		var fromJSON label.Label
		if err := errors.Join(binaryErr, marshalErr, json.Unmarshal(text, &fromJSON)); err != nil {
			t.Fatal(err)
		}
		assertEqual(t, "binary", fromBinary, original)
		assertEqual(t, "JSON", fromJSON, original)
	})
}

func TestParseLabelRejectsBrokenInvariants(t *testing.T) {
	for name, invalid := range map[string]label.Label{
		"duplicate entry":   {Entries: []label.Entry{{Ledger: 1}, {Ledger: 1}}},
		"self-edge":         {Entries: []label.Entry{{Ledger: 1, From: label.NewSet(1)}}},
		"edge without end":  {Entries: []label.Entry{{Ledger: 1, From: label.NewSet(2)}}},
		"removed and entry": {Entries: []label.Entry{{Ledger: 1}}, Removed: label.NewSet(1)},
	} {
		if _, err := label.ParseLabel(invalid.AppendTo(nil)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzParseLabel(f *testing.F) {
	for seed := range 8 {
		example := labelGenerator.Example(seed)
		f.Add(example.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := label.ParseLabel(encoded); err == nil && !bytes.Equal(parsed.AppendTo(nil), encoded) {
			t.Fatalf("encoding %x of label %v is not canonical", encoded, parsed)
		}
	})
}

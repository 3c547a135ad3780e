package tradefile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/receipt"
)

// formatShuffledBaskets returns a file that has an order. Owner a starts with all receipts, and z ends with them.
func formatShuffledBaskets(seed uint64, receiptCount, tradeCount int) string {
	random, holders := rand.New(rand.NewPCG(seed, 0)), []rune(strings.Repeat("a", receiptCount))
	var rows []string
	for index := range tradeCount {
		seller, buyer := holders[random.IntN(receiptCount)], 'a'+random.Int32N(4)
		var ids []string
		for _, receiptIndex := range random.Perm(receiptCount) {
			if holders[receiptIndex] == seller && len(ids) <= index%3 {
				ids, holders[receiptIndex] = append(ids, receipt.ID{1, byte(receiptIndex)}.String()), buyer
			}
		}
		rows = append(rows, fmt.Sprintf("%c%c%d,transfer,%s,%[1]c,%[2]c\n", seller, buyer, index, strings.Join(ids, ";")))
	}
	for index, holder := range holders {
		rows = append(rows, fmt.Sprintf("%cz%d,transfer,%v,%[1]c,z\n", holder, index, receipt.ID{1, byte(index)}))
	}
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return header + strings.Join(rows, "")
}

// requireValidOrder runs the trades of a result of formatShuffledBaskets by their dependencies. It does not check the trade "invalid".
func requireValidOrder(t *testing.T, file string) {
	trades, err := readTrades(file)
	if err != nil {
		t.Fatal(err)
	}
	holders := map[string]byte{}
	ready := slices.DeleteFunc(slices.Clone(trades), func(trade *Trade) bool { return trade.DependencyCount > 0 })
	for index := 0; index < len(ready); index++ {
		trade := ready[index]
		ids, _ := trade.describeInputs()
		for _, id := range ids {
			if trade.ID == "invalid" {
				break
			}
			if holder := max(holders[id], 'a'); holder != trade.ID[0] {
				t.Fatalf("%s runs while %c holds %s in\n%s", trade.ID, holder, id, file)
			}
			holders[id] = trade.ID[1]
		}
		for _, dependent := range trade.Dependents {
			dependent.DependencyCount--
			if dependent.DependencyCount == 0 {
				ready = append(ready, dependent)
			}
		}
	}
	if len(ready) != len(trades) {
		t.Fatalf("%d of %d trades run in\n%s", len(ready), len(trades), file)
	}
}

func TestShuffledBasketsAreOrdered(t *testing.T) {
	for seed := range uint64(300) {
		requireValidOrder(t, formatShuffledBaskets(seed, 2+int(seed%7), 4+int(seed%30)))
	}
}

func TestSearchKeepsOutputsAndFileOrder(t *testing.T) {
	for seed := range uint64(50) {
		file := formatShuffledBaskets(seed, 3, 12) + "sale,transfer,merge#1,,\nmove,transfer,$Y,,\nmerge,merge,$X;$Y,z,\n"
		trades, err := readTrades(file)
		if err != nil {
			t.Fatal(err)
		}
		sale, move, merge := trades[len(trades)-3], trades[len(trades)-2], trades[len(trades)-1]
		if !slices.Equal(move.Dependents, []*Trade{merge}) || !slices.Equal(merge.Dependents, []*Trade{sale}) || merge.DependencyCount != 2 {
			t.Fatalf("the merge is not between the move and the sale in\n%s", file)
		}
	}
}

func TestSearchRestartsAfterAnEarlyWrongChoice(t *testing.T) {
	for seed := range uint64(6) {
		requireValidOrder(t, formatShuffledBaskets(seed, 5, 50))
		requireValidOrder(t, formatShuffledBaskets(seed, 50, 100))
	}
}

// Without that preference, the search orders no file of this size. With it, it orders most.
func TestSearchTriesLargeBasketsFirst(t *testing.T) {
	requireValidOrder(t, formatShuffledBaskets(0, 10, 100))
}

func TestManyShuffledBasketsOfFewReceiptsAreOrdered(t *testing.T) {
	knownbug.ExpectFailure(t, "no order was found", func(t *testing.T) { requireValidOrder(t, formatShuffledBaskets(0, 20, 100)) })
}

func TestImpossibleSaleDoesNotDisorderBaskets(t *testing.T) {
	for name, rows := range map[string]string{
		"unrelated receipt": fmt.Sprintf("ay,transfer,%v,a,y\ninvalid,transfer,%[1]v,a,x\n", receipt.ID{9}),
		"shared receipt":    fmt.Sprintf("zy,transfer,%v,z,y\ninvalid,transfer,%[1]v,z,x\n", receipt.ID{1, 1}),
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(100) {
				requireValidOrder(t, formatShuffledBaskets(seed, 3, 12)+rows)
			}
		})
	}
}

func TestImpossibleSaleInsideATrailDoesNotDisorderBaskets(t *testing.T) {
	knownbug.ExpectFailure(t, "runs while", func(t *testing.T) {
		for seed := range uint64(100) {
			requireValidOrder(t, formatShuffledBaskets(seed, 3, 12)+fmt.Sprintf("invalid,transfer,%v;%v,b,c\n", receipt.ID{1, 1}, receipt.ID{1, 2}))
		}
	})
}

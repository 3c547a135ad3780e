package tradefile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
)

// listChain returns trades, which all have one receipt, in the order in which they run.
func listChain(trades []*Trade) []*Trade {
	ordered := []*Trade{trades[slices.IndexFunc(trades, func(trade *Trade) bool { return trade.DependencyCount == 0 })]}
	for index := 0; index < len(ordered); index++ {
		ordered = append(ordered, ordered[index].Dependents...)
	}
	return ordered
}

func TestShuffledChainRunsEachSaleAfterItsPurchase(t *testing.T) {
	for seed := range uint64(500) {
		random, seller := rand.New(rand.NewPCG(seed, 0)), 'a'
		var rows []string
		for index := range 2 + seed%10 {
			buyer := 'a' + random.Int32N(4)
			rows, seller = append(rows, fmt.Sprintf("%c%c%d,transfer,$X,%[1]c,%[2]c\n", seller, buyer, index)), buyer
		}
		rows = append(rows, fmt.Sprintf([]string{"%cz,transfer,$X,%[1]c,z\n", "%cz,redeem,$X,%[1]c,\n"}[random.IntN(2)], seller))
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		trades, err := readTrades(header + strings.Join(rows, ""))
		if err != nil {
			t.Fatal(seed, err)
		}
		holder := byte('a')
		for _, trade := range listChain(trades) {
			if trade.ID[0] != holder {
				t.Fatalf("seed %d: %s runs while %c holds the receipt in\n%s", seed, trade.ID, holder, rows)
			}
			holder = trade.ID[1]
		}
	}
}

func TestImpossibleSaleDoesNotDisplaceRepurchase(t *testing.T) {
	trades, err := readTrades(header + "1,transfer,$X,a,c\n2,transfer,$X,a,d\n3,transfer,$X,b,a\n4,transfer,$X,a,b\n")
	if err != nil {
		t.Fatal(err)
	}
	order := ""
	for _, trade := range listChain(trades) {
		order += trade.ID
	}
	if order != "4312" {
		t.Errorf("order is %s, expected 4312", order)
	}
}

func TestContradictoryBasketsAreRejected(t *testing.T) {
	_, err := readTrades(header + "1,transfer,$X;$Y,a;c,b\n2,transfer,$X;$Y,b;d,c\n")
	if !errors.Is(err, client.ErrInvalidFile) || !strings.Contains(err.Error(), "no order was found") {
		t.Errorf("error is %v, expected that no order was found", err)
	}
}

func TestWaitingBasketIsNotOvertaken(t *testing.T) {
	for _, rows := range []string{"1,transfer,$X;$Y,a,c\n2,transfer,$X,a,d\n", "1,transfer,$X;$Y,a,a\n2,transfer,$X,a,d\n", "1,transfer,$X;$Y,a,a\n2,transfer,$X,a,a\n3,transfer,$X,a,d\n"} {
		trades, err := readTrades(header + rows + "4,transfer,$Y,b,a\n")
		if err != nil || !slices.Contains(trades[0].Dependents, trades[1]) {
			t.Errorf("trade 2 does not follow trade 1 in %q; error is %v", rows, err)
		}
	}
}

func TestShuffledRoundTripFollowsItsNamedOutputs(t *testing.T) {
	for seed := range uint64(500) {
		random, seller, name := rand.New(rand.NewPCG(seed, 0)), 'a', "$X"
		rows := make([]string, 2+seed%8)
		for index := range rows {
			buyer := 'a' + random.Int32N(4)
			if index == len(rows)-1 {
				buyer = 'a'
			}
			rows[index] = fmt.Sprintf("T%d,transfer,%s,%c,%c\n", index, name, seller, buyer)
			seller, name = buyer, fmt.Sprintf("T%d#1", index)
			if seed%3 == 0 && random.IntN(2) == 0 {
				name = "$X"
			}
		}
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		trades, err := readTrades(header + strings.Join(rows, ""))
		// With several trades that name the ID, the first holder is ambiguous.
		if err != nil || seed%3 != 0 && listChain(trades)[0].ID != "T0" {
			t.Fatalf("error is %v, expected an order from T0 on in\n%s", err, rows)
		}
	}
}

func TestRoundTripStartsWithTheSellerOfItsFirstLine(t *testing.T) {
	trades, err := readTrades(header + "T3,transfer,T2#1,a,c\nT4,transfer,$X,c,a\nT1,transfer,$X,a,b\nT2,transfer,T1#1,b,a\n")
	if err != nil {
		t.Fatal(err)
	}
	if firstID := listChain(trades)[0].ID; firstID != "T1" {
		t.Errorf("first trade is %s, expected T1", firstID)
	}
}

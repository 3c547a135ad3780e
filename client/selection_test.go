package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func newTestPool(kind string) *candidatePool {
	manifest := &proof.Manifest{Kinds: []proof.KindInfo{{Code: "USD", Decimals: 2, Issuers: label.NewSet(0, 1)}}}
	return &candidatePool{
		manifest: manifest, source: &Source{Kind: kind}, options: &Options{}, isListed: map[receipt.ID]bool{}, isReserved: func(*receipt.State) bool { return false },
	}
}

func newCandidateView(index int, kind string, quantity uint64, isIndivisible bool) *message.ReceiptView {
	state := receipt.State{ID: receipt.ID{byte(index), byte(index >> 8)}, Kind: kind, Backing: receipt.Backing{{Quantity: quantity}}}
	if isIndivisible {
		state.Terms = &receipt.Terms{Warrant: "W"}
	}
	return &message.ReceiptView{Status: message.StatusActive, Confirmed: true, State: state}
}

// hasSelection tries every subset.
func hasSelection(candidates []candidate, quantity uint64, maxCount int) bool {
	for subset := range 1 << len(candidates) {
		var lotSum, sum uint64
		count := 0
		for index, current := range candidates {
			if subset>>index&1 == 1 {
				sum, count = sum+current.quantity, count+1
				if !current.isDivisible {
					lotSum += current.quantity
				}
			}
		}
		if count <= maxCount && lotSum <= quantity && quantity <= sum {
			return true
		}
	}
	return false
}

func TestSelectionAgreesWithExhaustiveSearch(t *testing.T) {
	random, recipient := rand.New(rand.NewPCG(1, 0)), receipt.PublicKey{1}
	for range 20000 {
		pool := newTestPool("tin/A")
		for index := range random.IntN(9) {
			pool.addViews([]*message.ReceiptView{newCandidateView(index, "tin/A", 1+random.Uint64N(12), random.IntN(4) > 0)})
		}
		quantity, maxCount := 1+random.Uint64N(40), 1+random.IntN(8)
		items, states, err := pool.allocatePayments([]Payment{{Quantity: quantity, To: recipient}}, maxCount, receipt.MaxOutputs)
		if expected := hasSelection(pool.candidates, quantity, maxCount); expected != (err == nil) || err != nil && !errors.Is(err, ErrNoSelection) {
			t.Fatalf("quantity %d from at most %d of %v: error is %v, expected a selection: %t", quantity, maxCount, pool.candidates, err, expected)
		}
		if err != nil {
			continue
		}
		order := receipt.Order{Items: items}
		order.SetIssuers(states)
		outputs, err := receipt.ApplyOrder(receipt.OrderID{}, &order, states)
		var received uint64
		for _, output := range outputs {
			if output.Owner == recipient {
				received += output.Backing.Total()
			}
		}
		if err != nil || received != quantity || len(states) > maxCount {
			t.Fatalf("the recipient gets %d from %d inputs, expected %d from at most %d; error: %v", received, len(states), quantity, maxCount, err)
		}
	}
}

func TestSelectionOfUnevenLotsNamesAnAchievableQuantity(t *testing.T) {
	random, pool := rand.New(rand.NewPCG(2, 0)), newTestPool("tin/A")
	for index := range 2000 {
		pool.addViews([]*message.ReceiptView{newCandidateView(index, "tin/A", (24_500+random.Uint64N(1001))*receipt.Kilogram, true)})
	}
	if _, err := pool.chooseCandidates(pool.candidates, 500*receipt.Tonne, receipt.MaxInputs); err != nil {
		t.Fatal(err)
	}
	_, err := pool.chooseCandidates(pool.candidates, 500*receipt.Tonne+1, receipt.MaxInputs)
	if !errors.Is(err, ErrNoSelection) || !strings.HasSuffix(err.Error(), "the nearest lower quantity found is 500 t") {
		t.Fatalf("error is %v, expected one that names 500 t", err)
	}
}

func TestPaymentsOfOneSourceShareAReceipt(t *testing.T) {
	pool := newTestPool("USD")
	pool.addViews([]*message.ReceiptView{newCandidateView(0, "USD", 100, false)})
	items, _, err := pool.allocatePayments([]Payment{{Quantity: 30, To: receipt.PublicKey{1}}, {Quantity: 50, To: receipt.PublicKey{2}}}, 1, 3)
	expected := []receipt.Output{
		{Owner: receipt.PublicKey{1}, Backing: receipt.Backing{{Quantity: 30}}}, {Owner: receipt.PublicKey{2}, Backing: receipt.Backing{{Quantity: 50}}}, {Backing: receipt.Backing{{Quantity: 20}}},
	}
	if err != nil || len(items) != 1 || !slices.EqualFunc(items[0].Outputs, expected, func(a, b receipt.Output) bool { return a.Owner == b.Owner && slices.Equal(a.Backing, b.Backing) }) {
		t.Fatalf("items are %+v, expected one split into %+v; error: %v", items, expected, err)
	}
}

func TestSelectionExcludesReceipts(t *testing.T) {
	for name, change := range map[string]func(*message.ReceiptView){
		"unpermitted issuer": func(view *message.ReceiptView) { view.State.Backing[0].Issuer = 2 },
		"two issuers": func(view *message.ReceiptView) {
			view.State.Backing = append(view.State.Backing, receipt.Share{Issuer: 1, Quantity: 1})
		},
		"other spelling": func(view *message.ReceiptView) { view.State.Kind = "usd" },
		"unconfirmed":    func(view *message.ReceiptView) { view.Confirmed = false },
		"outgoing":       func(view *message.ReceiptView) { view.Status = message.StatusOutgoing },
		"tainted":        func(view *message.ReceiptView) { view.TaintedBy.Add(3) },
		"disputed":       func(view *message.ReceiptView) { view.Label.DisputedBy.Add(0) },
		"frozen": func(view *message.ReceiptView) {
			view.State.Terms = &receipt.Terms{Freeze: receipt.Freeze{Reference: "1", Since: 1}}
		},
		"locked": func(view *message.ReceiptView) {
			view.State.Terms = &receipt.Terms{Lock: receipt.Lock{Holder: receipt.PublicKey{9}, Purpose: receipt.PurposePledge}}
		},
	} {
		pool, excluded := newTestPool("USD"), newCandidateView(0, "USD", 100, false)
		pool.options.AllowTainted = true
		change(excluded)
		pool.addViews([]*message.ReceiptView{excluded, newCandidateView(1, "USD", 7, false), newCandidateView(1, "USD", 8, false)})
		if len(pool.candidates) != 1 || pool.candidates[0].quantity != 7 {
			t.Errorf("%s: candidates are %+v, expected only the first copy of the valid receipt", name, pool.candidates)
		}
	}
}

func TestPoolOfALongListIsBounded(t *testing.T) {
	const partCount, partSize = 10, 6000
	for name, getQuantity := range map[string]func(index int) uint64{
		"equal": func(int) uint64 { return 1000 }, "distinct": func(index int) uint64 { return 1000 + 2*uint64(index) },
	} {
		pool, total := newTestPool("tin/A"), uint64(0)
		for start := 0; start < partCount*partSize; start += partSize {
			for index := start; index < start+partSize; index++ {
				pool.addViews([]*message.ReceiptView{newCandidateView(index, "tin/A", getQuantity(index), index%2 == 0)})
				total += getQuantity(index)
			}
			pool.dropCandidates()
			if limit := maxPooledLots + 2*receipt.MaxInputs + 1; len(pool.candidates) > limit || len(pool.isListed) != len(pool.candidates) {
				t.Fatalf("%s: the pool has %d candidates and %d IDs, limit is %d", name, len(pool.candidates), len(pool.isListed), limit)
			}
		}
		divisible, lots := sortCandidates(pool.candidates)
		if sum := sumCandidates(divisible) + sumCandidates(lots) + pool.droppedSum; sum != total || lots[len(lots)-1].quantity != 1000 {
			t.Errorf("%s: the sum is %d and the smallest lot %d, expected %d and 1000", name, sum, lots[len(lots)-1].quantity, total)
		}
		expected := api.QuantityFilter{MinDivisibleQuantity: getQuantity(partCount*partSize-2*receipt.MaxInputs+1) + 1}
		if name == "equal" {
			expected.OmittedLotQuantities[0] = 1000
		}
		if pool.filter != expected {
			t.Errorf("%s: the filter is %v, expected %v", name, pool.filter, expected)
		}
		if pool.hasSampledLots != (name == "distinct") {
			t.Errorf("%s: hasSampledLots is %t", name, pool.hasSampledLots)
		}
	}
}

// The ledger that is down has the better receipt, and lists it before a page would time out.
func TestSelectionDoesNotWaitForALedgerThatIsDown(t *testing.T) {
	t.Parallel()
	network, script := startFakeNetwork(t), newOutageScripts(t)["no quorum"]
	network.setScript(script)
	ctx := newContext(t, hangTimeout)
	for !network.client.getSession(destinationLedger).isDown(ctx) {
		requireNoError(t, ctx.Err())
		time.Sleep(readinessPollInterval)
	}
	recovery := newContext(t, pageTimeout*3/4)
	script.query = func(replica proof.ReplicaID, query *api.Query) []byte {
		if replica.Ledger == destinationLedger {
			<-recovery.Done()
		}
		if query.Kind == api.QueryHeight {
			return encodeQuery(1)
		}
		return encodeQuery(api.HoldingsResult{ReceiptIDs: new(receipt.ID{byte(replica.Ledger)})[:], IsLastRange: true})
	}
	script.read = func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
		view := network.newView(id, 1, replica.Ledger)
		view.Confirmed = true
		if replica.Ledger == destinationLedger {
			view.State.Backing[0].Quantity /= 2
		}
		return view
	}
	network.setScript(script)
	source := Source{Kind: "copper/A", Owner: Owner{PublicKey: network.owner.PublicKey()}, Ledgers: label.NewSet(sourceLedger, destinationLedger)}
	request, err := network.client.BuildPayments(ctx, nil, nil, []Payment{{source, receipt.Tonne / 2, network.authority.PublicKey()}}, sourceLedger, Options{})
	requireNoError(t, err)
	if controller := request.InputStates[0].Controller; controller != sourceLedger {
		t.Errorf("the input is at ledger %d, expected %d", controller, sourceLedger)
	}
}

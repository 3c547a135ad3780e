package e2e

import (
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// tradedKind starts like a formula, and differs from the kind of the blocks that only add history.
const tradedKind = "=tin/A"

// tracedOrder is a saved request, with the time of its certified block.
type tracedOrder struct {
	blockTime       receipt.Timestamp
	inputs, outputs []receipt.State
}

// statementModel trades on a network, and replays the trace of its outcomes without any query.
type statementModel struct {
	owner
	ledgerCount int
	signers     []client.Signer
	mutex       sync.Mutex
	trace       []tracedOrder
}

func newStatementModel(user profile, ledgerCount int) *statementModel {
	model := &statementModel{owner: user.newOwner(), ledgerCount: ledgerCount}
	for range 3 {
		model.signers = append(model.signers, client.NewSigner(identity.GenerateKey()))
	}
	return model
}

func (m *statementModel) loadSigner(key receipt.PublicKey) client.Signer {
	if index := slices.IndexFunc(m.signers, func(signer client.Signer) bool { return signer.PublicKey() == key }); index >= 0 {
		return m.signers[index]
	}
	signer, err := client.LoadSigner(m.directory, key)
	requireNoError(m.t, err)
	return signer
}

func (m *statementModel) traceRequest(request *client.Request, inputs ...receipt.State) []receipt.State {
	outcome := m.requireSaved(request)
	traced := tracedOrder{blockTime: outcome.Proof().Certified.Header.Time, inputs: inputs}
	for _, view := range outcome.Receipts {
		if view.Status.IsLive() {
			traced.outputs = append(traced.outputs, view.State)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.trace = append(m.trace, traced)
	return slices.Clone(traced.outputs)
}

func (m *statementModel) issueTraced(ledger label.LedgerID, ownerIndex int) receipt.State {
	warrant := message.Warrant{Number: rand.Text(), Kind: tradedKind, Quantity: 1 << 30, Owner: m.signers[ownerIndex].PublicKey()}
	request := m.sdk.BuildIssue(ledger, []message.Warrant{warrant}, client.Options{Lifetime: waitTimeout})
	request.SignAsOperator(m.loadSigner(m.sdk.Manifest().Ledgers[ledger].OperatorKey))
	return m.traceRequest(request)[0]
}

// traceOrder returns a function for the results of a builder.
func (m *statementModel) traceOrder(signer receipt.PublicKey, inputs ...receipt.State) func(*client.Request, error) []receipt.State {
	return func(request *client.Request, err error) []receipt.State {
		requireNoError(m.t, err)
		request.Sign(m.loadSigner(signer))
		return m.traceRequest(request, inputs...)
	}
}

func selectOnlyRequest(requests []*client.Request, err error) (*client.Request, error) {
	if err != nil {
		return nil, err
	}
	return requests[0], nil
}

func (m *statementModel) sellTraced(state receipt.State, destination label.LedgerID, ownerIndex int) receipt.State {
	seller := state.Owner
	if state.Terms.HasLock() {
		seller = state.Terms.Lock.Holder
	}
	return m.traceOrder(seller, state)(m.sdk.BuildTransfer([]receipt.State{state}, destination, m.signers[ownerIndex].PublicKey(), client.Options{Lifetime: waitTimeout}))[0]
}

// tradeReceipt takes one receipt through every kind of change, and leaves a part of it live.
func (m *statementModel) tradeReceipt(random *mathrand.Rand) {
	options, authority := client.Options{Lifetime: waitTimeout, Reference: "=freeze"}, m.sdk.Manifest().AuthorityKey
	drawLedger := func() label.LedgerID { return label.LedgerID(random.IntN(m.ledgerCount)) }
	issuer, ownerIndex := drawLedger(), random.IntN(len(m.signers))
	state := m.sellTraced(m.issueTraced(issuer, random.IntN(len(m.signers))), drawLedger(), ownerIndex)
	parts := m.traceOrder(state.Owner, state)(m.sdk.BuildSplit(state, []uint64{1 + random.Uint64N(1000)}, options))

	redeemed := m.sellTraced(parts[0], issuer, random.IntN(len(m.signers)))
	redemption := m.sdk.BuildRedeem(redeemed, options)
	redemption.Sign(m.loadSigner(redeemed.Owner))
	redemption.SignAsOperator(m.loadSigner(m.sdk.Manifest().Ledgers[issuer].OperatorKey))
	m.traceRequest(redemption, redeemed)

	inputs := []receipt.State{parts[1], m.issueTraced(drawLedger(), ownerIndex)}
	live := m.traceOrder(state.Owner, inputs...)(m.sdk.BuildMerge(inputs, drawLedger(), state.Owner, options))
	lock := receipt.Lock{Holder: m.signers[(ownerIndex+1)%len(m.signers)].PublicKey(), Purpose: receipt.PurposePledge}
	live = m.traceOrder(state.Owner, live...)(selectOnlyRequest(m.sdk.BuildLock(live, lock, options)))
	live = m.traceOrder(authority, live...)(selectOnlyRequest(m.sdk.BuildFreeze(live, options)))
	if random.IntN(4) > 0 {
		live = m.traceOrder(authority, live...)(selectOnlyRequest(m.sdk.BuildUnfreeze(live, options)))
		m.sellTraced(live[0], drawLedger(), random.IntN(len(m.signers)))
	}
}

// replayTrace returns the live states at asOf by ID.
func (m *statementModel) replayTrace(asOf receipt.Timestamp) map[receipt.ID]receipt.State {
	live := map[receipt.ID]receipt.State{}
	for _, traced := range m.trace {
		if traced.blockTime > asOf {
			continue
		}
		for _, input := range traced.inputs {
			delete(live, input.ID)
		}
		for _, output := range traced.outputs {
			live[output.ID] = output
		}
	}
	return live
}

// readAllHoldings requires complete statements, in which no ID occurs twice.
func (m *statementModel) readAllHoldings(asOf time.Time) map[receipt.ID]receipt.State {
	m.t.Helper()
	live := map[receipt.ID]receipt.State{}
	for _, signer := range m.signers {
		statement, err := m.sdk.GetHoldingsStatement(newContext(m.t), client.Owner{PublicKey: signer.PublicKey()}, m.sdk.ListLedgers(newContext(m.t)), asOf)
		requireNoError(m.t, err)
		requireDeepEqual(m.t, "missing ledgers", statement.Missing, []client.MissingLedger(nil))
		for _, holding := range statement.Holdings {
			if _, isListed := live[holding.State.ID]; isListed {
				m.t.Fatalf("receipt %v counts twice at %v", holding.State.ID, asOf)
			}
			live[holding.State.ID] = holding.State
		}
	}
	return live
}

// readStock returns the quantity, the locked and the frozen part of tradedKind by issuer.
func (m *statementModel) readStock(asOf time.Time) map[label.LedgerID][3]uint64 {
	m.t.Helper()
	statement, err := m.sdk.GetStock(newContext(m.t), asOf)
	requireNoError(m.t, err)
	requireDeepEqual(m.t, "missing ledgers", statement.Missing, []client.MissingLedger(nil))
	stock := map[label.LedgerID][3]uint64{}
	for _, row := range statement.Rows {
		if row.Kind == tradedKind {
			stock[row.Issuer] = [3]uint64{row.Quantity.Uint64(), row.Locked.Uint64(), row.Frozen.Uint64()}
		}
	}
	return stock
}

func sumStock(live map[receipt.ID]receipt.State) map[label.LedgerID][3]uint64 {
	stock := map[label.LedgerID][3]uint64{}
	for _, state := range live {
		for _, share := range state.Backing {
			sums := stock[share.Issuer]
			for index, isCounted := range []bool{true, state.Terms.HasLock(), state.Terms.HasFreeze()} {
				if isCounted {
					sums[index] += share.Quantity
				}
			}
			stock[share.Issuer] = sums
		}
	}
	return stock
}

func (m *statementModel) requireReplay(asOf receipt.Timestamp) {
	m.t.Helper()
	expected, actual := m.replayTrace(asOf), m.readAllHoldings(asOf.Time())
	if !maps.EqualFunc(actual, expected, func(a, b receipt.State) bool { return a.Equal(&b) }) {
		m.t.Fatalf("the holdings at %v are\n%+v\nexpected\n%+v", asOf, actual, expected)
	}
	requireDeepEqual(m.t, fmt.Sprint("stock at ", asOf), m.readStock(asOf.Time()), sumStock(expected))
}

// requireReplays checks count of the settling blocks' times, and the microsecond before each, when that order is in transit.
func (m *statementModel) requireReplays(count int) {
	m.t.Helper()
	for index := range count {
		blockTime := m.trace[index*(len(m.trace)-1)/(count-1)].blockTime
		m.requireReplay(blockTime - 1)
		m.requireReplay(blockTime)
	}
}

package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// homeID is that of a receipt which sourceLedger has issued.
var homeID = receipt.ID{1}.ReplaceHome(sourceLedger)

func startHomeNetwork(t *testing.T, ledgerCount int) *fakeNetwork {
	return startFakeLedgers(t, receipt.NewNetworkID([16]byte{1}), ledgerCount)
}

// newHomeScript has registered at each of its issuers, and each of records at its controller. The replicas of down end each stream.
func newHomeScript(down label.Set, registered *message.ReceiptView, records ...*message.ReceiptView) fakeScript {
	return fakeScript{
		exchange: func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
			if down.Contains(replica.Ledger) {
				return ErrUnavailable
			}
			return nil
		},
		entry: func(replica proof.ReplicaID) *message.ReceiptView {
			if !registered.State.Backing.Contains(replica.Ledger) || registered.State.Controller == replica.Ledger {
				return nil
			}
			return &message.ReceiptView{Status: registered.Status, State: registered.State, Confirmed: true}
		},
		read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
			for _, record := range records {
				if record.State.Controller == replica.Ledger {
					return record
				}
			}
			return &message.ReceiptView{State: receipt.State{ID: id}}
		},
		query: func(proof.ReplicaID, *api.Query) []byte { return nil },
	}
}

func (n *fakeNetwork) newConfirmedView(version uint64, issuer, controller label.LedgerID) *message.ReceiptView {
	view := n.newView(homeID, version, controller)
	view.Confirmed, view.State.Backing[0].Issuer, view.Label = true, issuer, label.New(issuer)
	view.Label.AddEdge(issuer, controller)
	return view
}

// findVerifiedReceipt repeats the search until it has no mark, because a loaded machine can delay an answer.
func (n *fakeNetwork) findVerifiedReceipt(t *testing.T, id receipt.ID) Receipt {
	t.Helper()
	for ctx := newContext(t, hangTimeout/4); ; {
		found, err := n.client.FindReceipts(ctx, id)
		if err == nil && !found[0].IsControllerUnverified && !found[0].IsTaintUnverified {
			return found[0]
		}
		if ctx.Err() != nil {
			t.Fatalf("result is %+v with error %v, expected a verified receipt", found, err)
		}
	}
}

func TestUnrelatedOutageLeavesReceiptVerified(t *testing.T) {
	for name, networkID := range map[string]receipt.NetworkID{"new network": receipt.NewNetworkID([16]byte{1}), "upgraded network": {1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeLedgers(t, networkID, 3)
			view := network.newConfirmedView(1, sourceLedger, destinationLedger)
			network.setScript(network.addIDLists(newHomeScript(label.NewSet(thirdLedger), view, view), view))
			if found := network.findVerifiedReceipt(t, homeID); found.Ledger != destinationLedger || !found.Unavailable.Contains(thirdLedger) {
				t.Fatalf("ledger is %d and unavailable ledgers are %v, expected %d and %d", found.Ledger, found.Unavailable, destinationLedger, thirdLedger)
			}
		})
	}
}

func TestForgeryDoesNotPassDuringAnOutage(t *testing.T) {
	bothLedgers := label.NewSet(sourceLedger, destinationLedger)
	for name, test := range map[string]struct {
		version uint64
		issuer  label.LedgerID
		down    label.Set
	}{
		"own issuance while the issuer and the holder are down": {version: 2, issuer: thirdLedger, down: bothLedgers},
		"own issuance while the holder is down":                 {version: 2, issuer: thirdLedger, down: label.NewSet(destinationLedger)},
		"stale copy while the issuer and the holder are down":   {version: 1, issuer: sourceLedger, down: bothLedgers},
		"stale copy while the holder is down":                   {version: 1, issuer: sourceLedger, down: label.NewSet(destinationLedger)},
		"later version while the holder is down":                {version: 3, issuer: sourceLedger, down: label.NewSet(destinationLedger)},
	} {
		for _, networkID := range []receipt.NetworkID{receipt.NewNetworkID([16]byte{1}), {1}} {
			t.Run(fmt.Sprintf("%s in network %v", name, networkID), func(t *testing.T) {
				t.Parallel()
				network := startFakeLedgers(t, networkID, 4)
				forgery := network.newConfirmedView(test.version, test.issuer, thirdLedger)
				registered := network.newConfirmedView(2, sourceLedger, destinationLedger)
				network.setScript(network.addIDLists(newHomeScript(test.down, registered, forgery), registered))
				found, err := network.client.FindReceipts(newContext(t, hangTimeout), homeID)
				if err != nil && !errors.Is(err, ErrTaintUnverified) || !found[0].IsControllerUnverified || !test.down.IsSubsetOf(found[0].Unavailable) {
					t.Fatalf("result is %+v with error %v, expected an unverified record that names the ledgers %v", found, err, test.down)
				}
			})
		}
	}
}

func TestControllerCannotChangeTheRegisteredState(t *testing.T) {
	t.Parallel()
	network := startHomeNetwork(t, 3)
	stolen := network.newConfirmedView(1, sourceLedger, destinationLedger)
	stolen.State.Owner[0]++
	network.setScript(newHomeScript(label.NewSet(thirdLedger), network.newConfirmedView(1, sourceLedger, destinationLedger), stolen))
	found, err := network.client.LocateReceipts(newContext(t, hangTimeout), homeID)
	if err != nil || !found[0].IsControllerUnverified {
		t.Fatalf("result is %+v with error %v, expected an unverified record", found, err)
	}
}

func TestSearchIgnoresAForgeryOfAnotherIssuer(t *testing.T) {
	t.Parallel()
	network := startHomeNetwork(t, 3)
	view := network.newConfirmedView(1, sourceLedger, destinationLedger)
	network.setScript(newHomeScript(label.Set{}, view, view, network.newConfirmedView(0, thirdLedger, thirdLedger)))
	if found := network.findVerifiedReceipt(t, homeID); found.Ledger != destinationLedger {
		t.Fatalf("ledger is %d, expected %d", found.Ledger, destinationLedger)
	}
	found, err := network.client.LocateReceiptsAt(newContext(t, hangTimeout), thirdLedger, homeID)
	if err != nil || !found[0].IsControllerUnverified {
		t.Fatalf("the forgery is %+v with error %v, expected an unverified record", found, err)
	}
}

func TestPanelRevealsASecondCopyOfTheHome(t *testing.T) {
	t.Parallel()
	network := startHomeNetwork(t, 3)
	network.client.activeGracePeriod, network.client.recordGracePeriod = hangTimeout, hangTimeout
	view := network.newConfirmedView(1, sourceLedger, destinationLedger)
	network.setScript(newHomeScript(label.Set{}, view, view, network.newConfirmedView(1, sourceLedger, thirdLedger)))
	if _, err := network.client.FindReceipts(newContext(t, hangTimeout), homeID); !errors.Is(err, ErrDuplicateReceipt) {
		t.Fatalf("error is %v, expected %v", err, ErrDuplicateReceipt)
	}
}

// scriptWitness gives only witness evidence against the controller of homeID.
func (n *fakeNetwork) scriptWitness(witness label.LedgerID) {
	view := n.newConfirmedView(1, sourceLedger, destinationLedger)
	declaration := proof.Declaration{Network: n.client.Network(), Ledger: destinationLedger, Reason: "test"}
	declaration.Sign(n.authority)
	script := newHomeScript(label.Set{}, view, view)
	script.exchange = func(replica proof.ReplicaID, _ *api.RequestBatch, response *api.ResponseBatch) error {
		if replica.Ledger == witness {
			response.FaultyLedgers = []byte{byte(destinationLedger)}
		}
		return nil
	}
	script.query = func(proof.ReplicaID, *api.Query) []byte {
		return encodeQuery(auditquery.Fault{Kind: declaration.RequestKind(), Payload: declaration.AppendTo(nil)})
	}
	n.setScript(script)
}

// requireTaintFromWitness searches a receipt while only the result of selectWitness has evidence against its controller.
func (n *fakeNetwork) requireTaintFromWitness(t *testing.T, search func(context.Context, ...receipt.ID) ([]Receipt, error), selectWitness func(labelLedgers label.Set) label.LedgerID) {
	c := n.client
	c.activeGracePeriod, c.recordGracePeriod = hangTimeout, hangTimeout
	n.scriptWitness(selectWitness(label.NewSet(sourceLedger, destinationLedger)))
	c.RefreshManifest(newContext(t, hangTimeout))
	found, err := search(newContext(t, hangTimeout), homeID)
	requireNoError(t, err)
	if found[0].TaintedBy != label.NewSet(destinationLedger) {
		t.Errorf("receipt is tainted by %v, expected %d", found[0].TaintedBy, destinationLedger)
	}
}

func TestLocateContactsFewLedgersAndShowsTheirEvidence(t *testing.T) {
	t.Parallel()
	network := startHomeNetwork(t, 3*panelSize)
	c := network.client
	network.requireTaintFromWitness(t, c.LocateReceipts, func(labelLedgers label.Set) label.LedgerID { return c.listPanel().Subtract(labelLedgers).First() })
	if count := len(c.listSessions()); count > panelSize+2 {
		t.Errorf("the client has connected to %d ledgers, expected at most %d", count, panelSize+2)
	}
}

func TestOnlyTheFirstSearchAwaitsASilentLedger(t *testing.T) {
	t.Parallel()
	network := startHomeNetwork(t, 3)
	view := network.newConfirmedView(1, sourceLedger, destinationLedger)
	var pause sync.RWMutex
	pause.Lock()
	defer pause.Unlock()
	script := newHomeScript(label.Set{}, view, view)
	script.exchange = func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
		if replica.Ledger == thirdLedger {
			pause.RLock()
			defer pause.RUnlock()
		}
		return nil
	}
	network.setScript(script)
	network.findVerifiedReceipt(t, homeID)
	// A search that waits for either period now fails. The poll keeps its age relative to the second.
	network.client.activeGracePeriod, network.client.recordGracePeriod = hangTimeout, hangTimeout
	silent := network.client.getSession(thirdLedger)
	silent.polledAt.Add(int64(recordGracePeriod - hangTimeout))
	silent.pollExtendedAt.Add(int64(recordGracePeriod - hangTimeout))
	if found := network.findVerifiedReceipt(t, homeID); !found.Unavailable.Contains(thirdLedger) {
		t.Fatalf("unavailable ledgers are %v, expected %d", found.Unavailable, thirdLedger)
	}
}

func TestConfirmedForgeryDoesNotPassWhileAllLedgersAnswer(t *testing.T) {
	for name, editScript := range map[string]func(script *fakeScript, forgery *message.ReceiptView){
		"changed owner":           func(_ *fakeScript, forgery *message.ReceiptView) { forgery.State.Owner[0]++ },
		"unregistered version":    func(_ *fakeScript, forgery *message.ReceiptView) { forgery.State.Version++ },
		"copy of a spent receipt": func(script *fakeScript, _ *message.ReceiptView) { script.entry = nil },
	} {
		for _, networkID := range []receipt.NetworkID{receipt.NewNetworkID([16]byte{1}), {1}} {
			t.Run(fmt.Sprintf("%s in network %v", name, networkID), func(t *testing.T) {
				t.Parallel()
				network := startFakeLedgers(t, networkID, 3)
				network.client.activeGracePeriod, network.client.recordGracePeriod = hangTimeout, hangTimeout
				forgery := network.newConfirmedView(1, sourceLedger, destinationLedger)
				script := newHomeScript(label.Set{}, network.newConfirmedView(1, sourceLedger, destinationLedger), forgery)
				editScript(&script, forgery)
				network.setScript(script)
				found, err := network.client.FindReceipts(newContext(t, hangTimeout), homeID)
				if err != nil || !found[0].IsControllerUnverified || !found[0].Unavailable.IsEmpty() {
					t.Fatalf("result is %+v with error %v, expected an unverified record and no unavailable ledger", found, err)
				}
			})
		}
	}
}

func TestSearchIsRepeatedIfTheHomeHasALaterVersion(t *testing.T) {
	t.Parallel()
	network := startHomeNetwork(t, 3)
	network.client.activeGracePeriod, network.client.recordGracePeriod = hangTimeout, hangTimeout
	stale, current := network.newConfirmedView(1, sourceLedger, destinationLedger), network.newConfirmedView(2, sourceLedger, destinationLedger)
	script := newHomeScript(label.Set{}, current, stale)
	read := script.read
	var readCounts [proof.ReplicaCount]atomic.Int32
	script.read = func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
		// The first three reads are those of the search at the home, of the panel and of the search of all ledgers.
		if replica.Ledger == destinationLedger && readCounts[replica.Index].Add(1) > 3 {
			return current
		}
		return read(replica, id)
	}
	network.setScript(script)
	found, err := network.client.FindReceipts(newContext(t, hangTimeout), homeID)
	if err != nil || found[0].IsControllerUnverified || found[0].State.Version != 2 {
		t.Fatalf("result is %+v with error %v, expected the verified version 2", found, err)
	}
}

func TestLedgerOfTheLabelMayAnswerAfterThePanelsGracePeriod(t *testing.T) {
	t.Parallel()
	network := startHomeNetwork(t, 3)
	c := network.client
	c.activeGracePeriod, c.recordGracePeriod = 0, hangTimeout
	view := network.newConfirmedView(1, sourceLedger, destinationLedger)
	view.Label.AddEdge(thirdLedger, destinationLedger)
	script := newHomeScript(label.Set{}, view, view)
	script.exchange = func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
		if replica.Ledger == thirdLedger {
			time.Sleep(activeGracePeriod)
		}
		return nil
	}
	network.setScript(script)
	found, err := c.FindReceipts(newContext(t, hangTimeout), homeID)
	if err != nil || found[0].IsTaintUnverified || !found[0].Unavailable.IsEmpty() {
		t.Fatalf("result is %+v with error %v, expected a verified taint and no unavailable ledger", found, err)
	}
}

func TestSearchShowsEvidenceOfALedgerOutsideThePanel(t *testing.T) {
	t.Parallel()
	network := startHomeNetwork(t, 2*panelSize)
	network.requireTaintFromWitness(t, network.client.FindReceipts, func(labelLedgers label.Set) label.LedgerID {
		return label.NewRangeSet(2 * panelSize).Subtract(network.client.listPanel().Union(labelLedgers)).First()
	})
}

func TestSearchShowsEvidenceOfADistantLedger(t *testing.T) {
	t.Parallel()
	// A loaded machine can make a round trip outlast activeGracePeriod, so each attempt has a new client.
	for ctx := newContext(t, hangTimeout/4); ; {
		network := startHomeNetwork(t, 3)
		network.roundTrips[thirdLedger].Store(int64(activeGracePeriod * 2 / 3))
		network.scriptWitness(thirdLedger)
		found, err := network.client.FindReceipts(ctx, homeID)
		if err == nil && found[0].TaintedBy == label.NewSet(destinationLedger) {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("result is %+v with error %v, expected a taint by %d", found, err, destinationLedger)
		}
	}
}

func TestSearchShowsEvidenceOfABusyLedger(t *testing.T) {
	t.Parallel()
	network := startHomeNetwork(t, 3)
	network.client.recordGracePeriod = hangTimeout
	network.roundTrips[thirdLedger].Store(int64(activeGracePeriod * 3 / 2))
	network.scriptWitness(thirdLedger)
	found, err := network.client.FindReceipts(newContext(t, hangTimeout), homeID)
	if err != nil || found[0].TaintedBy != label.NewSet(destinationLedger) {
		t.Fatalf("result is %+v with error %v, expected a taint by %d", found, err, destinationLedger)
	}
}

func TestSlowHandshakesAreNoOutage(t *testing.T) {
	t.Parallel()
	const ledgerCount, step = 5, recordGracePeriod / 3
	network := startHomeNetwork(t, ledgerCount)
	view := network.newConfirmedView(1, sourceLedger, destinationLedger)
	script, startTime := newHomeScript(label.Set{}, view, view), time.Now()
	// The ledgers respond one after another, and the home last.
	script.exchange = func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
		time.Sleep(time.Until(startTime.Add(time.Duration(ledgerCount-1-replica.Ledger) * step)))
		return nil
	}
	network.setScript(script)
	found, err := network.client.FindReceipts(newContext(t, hangTimeout), homeID)
	if err != nil || found[0].IsControllerUnverified || found[0].IsTaintUnverified {
		t.Fatalf("result is %+v with error %v, expected a verified receipt", found, err)
	}
}

func TestSearchOfAllLedgersAsksTheHomeOfTheID(t *testing.T) {
	t.Parallel()
	network := startHomeNetwork(t, 3)
	network.client.activeGracePeriod, network.client.recordGracePeriod = hangTimeout, hangTimeout
	view := network.newConfirmedView(1, thirdLedger, destinationLedger)
	view.State.ID = homeID.ReplaceHome(thirdLedger)
	network.setScript(newHomeScript(label.Set{}, view, view))
	found, err := network.client.searchAllLedgersAndHomes(newContext(t, hangTimeout), []receipt.ID{view.State.ID})
	if err != nil || found[0].IsControllerUnverified {
		t.Fatalf("result is %+v with error %v, expected a verified record", found, err)
	}
}

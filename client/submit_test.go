package client

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// reply is one replica's chance to answer an order.
type reply struct {
	proof.ReplicaID
	network  *fakeNetwork
	tag      uint64
	response *api.ResponseBatch
	settled  message.Event
}

func (r reply) certifyEvent(ledger label.LedgerID, event message.Event) {
	r.network.addOutcomes(r.response, ledger, []uint64{r.tag}, event)
}

func (r reply) certifyRefusal(ledger label.LedgerID, kind message.EventKind) {
	r.certifyEvent(ledger, message.Event{Kind: kind, ID: r.settled.ID, Reason: message.ReasonUntrusted})
}

func (r reply) certifyEditedOutput(edit func(*message.ReceiptView)) {
	view := r.settled.Receipts[0]
	edit(&view)
	r.settled.Receipts = []message.ReceiptView{view}
	r.certifyEvent(r.Ledger, r.settled)
}

func (r reply) claimExpiry(covered bool) {
	r.response.NotFound = append(r.response.NotFound, &api.NotFound{Tag: r.tag, Covered: covered})
}

// replicaLies are answers of one replica that must not decide an order.
var replicaLies = map[string]func(reply){
	"silence":    func(reply) {},
	"expiry":     func(r reply) { r.claimExpiry(true); r.claimExpiry(true); r.claimExpiry(true) },
	"pruning":    func(r reply) { r.claimExpiry(false) },
	"acceptance": func(r reply) { r.response.AcceptedTags = append(r.response.AcceptedTags, r.tag, r.tag) },
	"invalidity": func(r reply) { addError(r.response, r.tag, api.ErrorCode_INVALID) },
	"overload":   func(r reply) { addError(r.response, r.tag, api.ErrorCode_OVERLOADED) },
	"forged certificate": func(r reply) {
		r.certifyRefusal(r.Ledger, message.EventRefused)
		header := r.response.Headers[0].CertifiedHeader
		header[len(header)-10] ^= 1
	},
	"edited event": func(r reply) {
		r.certifyRefusal(r.Ledger, message.EventRefused)
		r.response.Outcomes[0].Event[0] = byte(message.EventRejected)
	},
	"missing header":       func(r reply) { r.certifyRefusal(r.Ledger, message.EventRefused); r.response.Headers = nil },
	"other ledger's event": func(r reply) { r.certifyRefusal(thirdLedger, message.EventRefused) },
	"other order's event":  func(r reply) { r.settled.ID[31] ^= 1; r.certifyRefusal(r.Ledger, message.EventRefused) },
}

// scriptReplies returns a transfer that ledger answers with answer. Its issuer has registered it, and other ledgers are silent.
func (n *fakeNetwork) scriptReplies(t *testing.T, ledger label.LedgerID, answer func(reply)) *Request {
	request, settled := n.newTransfer(t)
	n.setScript(fakeScript{register: n.scriptRegistration(request), decide: func(replica proof.ReplicaID, tag uint64, response *api.ResponseBatch) {
		if replica.Ledger == ledger {
			answer(reply{replica, n, tag, response, settled})
		}
	}})
	return request
}

func requireOutcome(t *testing.T, outcome Outcome, err error, expected Status, expectedError error) {
	t.Helper()
	if outcome.Status != expected || !errors.Is(err, expectedError) {
		t.Fatalf("outcome is %v (%v) with error %v, expected %v with error %v", outcome.Status, outcome.Reason, err, expected, expectedError)
	}
}

func TestLyingWatcherCannotHideSettlement(t *testing.T) {
	for name, lie := range replicaLies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			request := network.scriptReplies(t, destinationLedger, func(r reply) {
				if r.Index == 1 {
					lie(r)
				} else {
					r.certifyEvent(r.Ledger, r.settled)
				}
			})
			outcome, err := network.client.Submit(newContext(t, hangTimeout), request)
			requireOutcome(t, outcome, err, Saved, nil)
			eventProof := outcome.Proof()
			requireNoError(t, eventProof.Verify(network.client.Keyring()))
		})
	}
}

func TestLyingLeaderCannotKeepOrderFromFollowers(t *testing.T) {
	for name, lie := range replicaLies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			request := network.scriptReplies(t, sourceLedger, func(r reply) {
				if r.Index == 0 {
					lie(r)
				} else {
					r.certifyEvent(r.Ledger, message.Event{Kind: message.EventRejected, ID: r.settled.ID, Reason: message.ReasonInputNotActive})
				}
			})
			outcome, err := network.client.Submit(newContext(t, hangTimeout), request)
			requireOutcome(t, outcome, err, Refused, nil)
			if outcome.Reason != message.ReasonInputNotActive {
				t.Fatalf("reason is %v, expected that of the followers", outcome.Reason)
			}
		})
	}
}

func TestOutcomeRules(t *testing.T) {
	for name, test := range map[string]struct {
		ledger   label.LedgerID
		answer   func(reply)
		expected Status
		err      error
	}{
		"destination refuses":           {destinationLedger, func(r reply) { r.certifyRefusal(r.Ledger, message.EventRefused) }, Refused, nil},
		"expired at the destination":    {destinationLedger, func(r reply) { r.claimExpiry(true) }, Refused, nil},
		"expired at the only source":    {sourceLedger, func(r reply) { r.claimExpiry(true) }, Refused, nil},
		"two archives cover the expiry": {destinationLedger, func(r reply) { r.claimExpiry(r.Index < 2) }, Pending, ErrPruned},
		"timeout":                       {sourceLedger, func(reply) {}, Pending, nil},
		"source certifies a settlement": {sourceLedger, func(r reply) { r.certifyEvent(r.Ledger, r.settled) }, Pending, nil},
		"invalid request":               {sourceLedger, replicaLies["invalidity"], Pending, ErrInvalidRequest},
		"output has another owner": {destinationLedger, func(r reply) {
			r.certifyEditedOutput(func(view *message.ReceiptView) { view.State.Owner[0] ^= 1 })
		}, Pending, ErrDishonestLedger},
		"label omits the destination": {destinationLedger, func(r reply) {
			r.certifyEditedOutput(func(view *message.ReceiptView) { view.Label = label.New(sourceLedger) })
		}, Pending, ErrDishonestLedger},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, timeout := startFakeNetwork(t), hangTimeout
			if test.expected == Pending && test.err == nil {
				timeout = pendingTimeout
			}
			request := network.scriptReplies(t, test.ledger, test.answer)
			outcome, err := network.client.Submit(newContext(t, timeout), request)
			requireOutcome(t, outcome, err, test.expected, test.err)
			if outcome.OrderID != request.ID {
				t.Fatalf("order ID is %v, expected %v", outcome.OrderID, request.ID)
			}
		})
	}
}

func TestExpiryFromPrunedArchive(t *testing.T) {
	t.Parallel()
	const certifiedHeight = 50
	network := startFakeNetwork(t)
	earlier := network.scriptReplies(t, destinationLedger, func(r reply) {
		if r.Index == 1 {
			network.height.Store(certifiedHeight - 1)
			r.certifyEvent(r.Ledger, r.settled)
		}
	})
	outcome, err := network.client.Submit(newContext(t, hangTimeout), earlier)
	requireOutcome(t, outcome, err, Saved, nil)
	scriptArchive := func(firstHeight uint64) *Request {
		return network.scriptReplies(t, destinationLedger, func(r reply) {
			r.response.NotFound = append(r.response.NotFound, &api.NotFound{Tag: r.tag, FirstHeight: firstHeight})
		})
	}
	outcome, err = network.client.Submit(newContext(t, hangTimeout), scriptArchive(certifiedHeight+2))
	requireOutcome(t, outcome, err, Pending, ErrPruned)
	outcome, err = network.client.Submit(newContext(t, hangTimeout), scriptArchive(certifiedHeight+1))
	requireOutcome(t, outcome, err, Refused, nil)
	// The same archive has lost the block that saved the earlier order.
	outcome, err = network.client.Submit(newContext(t, hangTimeout), earlier)
	requireOutcome(t, outcome, err, Pending, ErrPruned)
}

func TestRejectionByOneOfSeveralSourcesIsNotFinal(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.connectToLedgers(t)
	states := []receipt.State{network.newView(receipt.ID{1}, 0, sourceLedger).State, network.newView(receipt.ID{2}, 1, thirdLedger).State}
	request, err := network.client.BuildMerge(states, destinationLedger, states[0].Owner, Options{})
	requireNoError(t, err)
	network.scriptReplies(t, sourceLedger, func(r reply) { r.settled.ID = request.ID; r.certifyRefusal(r.Ledger, message.EventRejected) })
	outcome, err := network.client.Submit(newContext(t, pendingTimeout), request)
	requireOutcome(t, outcome, err, Pending, nil)
}

func TestGetOutcomeIgnoresLedgerOutsideOrder(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	request := network.scriptReplies(t, thirdLedger, func(r reply) { r.certifyEvent(r.Ledger, r.settled) })
	script := *network.script.Load()
	script.query = func(proof.ReplicaID, *api.Query) []byte { return request.AppendTo(nil) }
	network.setScript(script)
	outcome, err := network.client.GetOutcome(newContext(t, pendingTimeout), request.ID)
	requireOutcome(t, outcome, err, Pending, nil)
}

func TestGetOutcomeReportsPrunedRequest(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	request, settled := network.newTransfer(t)
	network.setScript(fakeScript{
		query: func(proof.ReplicaID, *api.Query) []byte { return nil },
		decide: func(replica proof.ReplicaID, tag uint64, response *api.ResponseBatch) {
			if r := (reply{replica, network, tag, response, settled}); r.Ledger == destinationLedger {
				r.certifyEvent(r.Ledger, settled)
			} else {
				r.claimExpiry(true)
			}
		},
	})
	outcome, err := network.client.GetOutcome(newContext(t, hangTimeout), request.ID)
	requireOutcome(t, outcome, err, Pending, ErrPruned)
}

func TestSubmitResendsAfterStreamsBreak(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	request := network.scriptReplies(t, destinationLedger, func(r reply) { r.certifyEvent(r.Ledger, r.settled) })
	var hasFailed [proof.ReplicaCount]atomic.Bool
	script := *network.script.Load()
	script.exchange = func(replica proof.ReplicaID, batch *api.RequestBatch, _ *api.ResponseBatch) error {
		if len(batch.Watches) > 0 && !hasFailed[replica.Index].Swap(true) {
			return errors.New("scripted failure")
		}
		return nil
	}
	network.setScript(script)
	outcome, err := network.client.Submit(newContext(t, hangTimeout), request)
	requireOutcome(t, outcome, err, Saved, nil)
}

func TestRefusedCertificateFailsCalls(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.setScript(fakeScript{exchange: func(proof.ReplicaID, *api.RequestBatch, *api.ResponseBatch) error {
		return status.Error(codes.Unauthenticated, "revoked")
	}})
	request, _ := network.newTransfer(t)
	outcome, err := network.client.Submit(newContext(t, hangTimeout), request)
	requireOutcome(t, outcome, err, Pending, ErrUnauthenticated)
}

func TestMaxInFlightAndClose(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.client.maxInFlight = 2
	request, _ := network.newTransfer(t)
	results := make(chan error, 2)
	network.client.SubmitAsync(t.Context(), request, func(_ Outcome, err error) { results <- err })
	network.client.ReadAsync(t.Context(), sourceLedger, receipt.ID{1}, func(_ message.ReceiptView, err error) { results <- err })
	outcome, err := network.client.Submit(t.Context(), request)
	requireOutcome(t, outcome, err, Pending, ErrOverloaded)
	network.client.Close()
	for range cap(results) {
		if err := <-results; !errors.Is(err, ErrClosed) {
			t.Fatalf("error is %v, expected %v", err, ErrClosed)
		}
	}
	if count := network.client.inFlight.Load(); count != 0 {
		t.Fatalf("%d calls are in flight, expected 0", count)
	}
}

// BenchmarkSubmit includes the work of the scripted replicas, but no signing of orders.
func BenchmarkSubmit(b *testing.B) {
	for _, pendingCount := range []int{0, 240_000} {
		b.Run(fmt.Sprintf("pending=%d", pendingCount), func(b *testing.B) { benchmarkSubmit(b, pendingCount) })
	}
}

// benchmarkSubmit first settles pendingCount orders, whose issuer never answers, between the same two ledgers.
func benchmarkSubmit(b *testing.B, pendingCount int) {
	network := startFakeNetwork(b)
	pendingInput := network.newView(receipt.ID{2}, 1, sourceLedger).State
	pendingInput.Backing = receipt.Backing{{Issuer: thirdLedger, Quantity: 1}}
	pending, err := network.client.BuildTransfer([]receipt.State{pendingInput}, destinationLedger, receipt.PublicKey{3}, Options{Lifetime: time.Hour})
	requireNoError(b, err)
	pendingSettled := network.newSettled(b, pending)
	network.client.limiter = tracking.NewLimiter(time.Hour)
	request, settled := network.newTransfer(b)
	registered, settledCount := newRegistered(request, sourceLedger), new(atomic.Int64)
	network.setScript(fakeScript{exchange: func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
		for _, submit := range batch.Submits {
			response.AcceptedTags = append(response.AcceptedTags, submit.Tag)
		}
		tags, events := make([]uint64, len(batch.Watches)), make([]message.Event, len(batch.Watches))
		for index, watch := range batch.Watches {
			tags[index], events[index] = watch.Tag, settled
			if watch.IsRegistration {
				events[index] = registered
			} else if receipt.OrderID(watch.OrderId) == pending.ID {
				events[index] = pendingSettled
				settledCount.Add(1)
			}
		}
		if replica.Ledger != thirdLedger {
			network.addOutcomes(response, replica.Ledger, tags, events...)
		}
		return nil
	}})
	for range pendingCount {
		network.client.SubmitAsync(b.Context(), pending, func(Outcome, error) {})
	}
	for settledCount.Load() < int64(pendingCount) {
		time.Sleep(time.Millisecond)
	}
	runPipelined(b, func(done func(isCorrect bool)) {
		network.client.SubmitAsync(b.Context(), request, func(outcome Outcome, _ error) { done(outcome.Status == Saved) })
	})
}

func runPipelined(b *testing.B, start func(done func(isCorrect bool))) {
	window := make(chan struct{}, 16384)
	done := func(isCorrect bool) {
		if !isCorrect {
			b.Error("a call failed")
		}
		<-window
	}
	b.ResetTimer()
	for range b.N {
		window <- struct{}{}
		start(done)
	}
	for range cap(window) {
		window <- struct{}{}
	}
}

func TestShedOrderIsOverloadedOnlyWithTheProofOfItsSource(t *testing.T) {
	t.Parallel()
	for name, isProvenBySource := range map[string]bool{"source": true, "destination": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			request, _ := network.newTransfer(t)
			var sourceCallCount atomic.Int32
			network.setScript(fakeScript{decide: func(replica proof.ReplicaID, tag uint64, response *api.ResponseBatch) {
				isSource := replica.Ledger == sourceLedger
				switch {
				case sourceCallCount.Load() > proof.ReplicaCount && (isProvenBySource || !isSource): // A repeated call shows that the client has seen the overload.
					response.NotFound = append(response.NotFound, &api.NotFound{Tag: tag, Covered: true})
				case isSource:
					sourceCallCount.Add(1)
					addError(response, tag, api.ErrorCode_OVERLOADED)
				default:
					addError(response, tag, api.ErrorCode_UNAVAILABLE)
				}
			}})
			outcome, err := network.client.Submit(newContext(t, hangTimeout), request)
			if isProvenBySource {
				requireOutcome(t, outcome, err, Pending, ErrOverloaded)
			} else {
				requireOutcome(t, outcome, err, Refused, nil)
			}
		})
	}
}

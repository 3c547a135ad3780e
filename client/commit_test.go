package client

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// saleFixture is a sale of sourceLedger's metal to destinationLedger, which has certified settled.
type saleFixture struct {
	*fakeNetwork
	request             *Request
	settled, registered message.Event
	// answerIssuer answers a registration watch. It is silent by default.
	answerIssuer                    func(r reply, watch *api.Watch)
	isIssuerDown, isDestinationDown atomic.Bool
}

func newSaleFixture(t *testing.T, options Options) *saleFixture {
	t.Parallel()
	f := &saleFixture{fakeNetwork: startFakeNetwork(t), answerIssuer: func(reply, *api.Watch) {}}
	states := []receipt.State{f.newView(receipt.ID{1}, 0, sourceLedger).State}
	request, err := f.client.BuildTransfer(states, destinationLedger, receipt.PublicKey{3}, options)
	requireNoError(t, err)
	f.setRequest(t, request)
	f.connectToLedgers(t)
	return f
}

func (f *saleFixture) setRequest(t *testing.T, request *Request) {
	request.Sign(f.owner)
	f.request, f.settled, f.registered = request, f.newSettled(t, request), newRegistered(request, sourceLedger)
}

func (f *saleFixture) certifyRegistration(r reply, _ *api.Watch) {
	r.certifyEvent(r.Ledger, f.registered)
}

// startReplicas makes the replicas answer from the fields of f, which must not change afterwards.
func (f *saleFixture) startReplicas() {
	encodedRequest := f.request.AppendTo(nil)
	f.setScript(fakeScript{
		decide: func(replica proof.ReplicaID, tag uint64, response *api.ResponseBatch) {
			if replica.Ledger == destinationLedger {
				f.addOutcomes(response, destinationLedger, []uint64{tag}, f.settled)
			}
		},
		register: func(replica proof.ReplicaID, watch *api.Watch, response *api.ResponseBatch) {
			f.answerIssuer(reply{replica, f.fakeNetwork, watch.Tag, response, f.registered}, watch)
		},
		query: func(proof.ReplicaID, *api.Query) []byte { return encodedRequest },
		exchange: func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
			if replica.Ledger == sourceLedger && f.isIssuerDown.Load() || replica.Ledger == destinationLedger && f.isDestinationDown.Load() {
				return errors.New("scripted outage")
			}
			return nil
		},
	})
}

// requireSubmission submits the request, with a short timeout if it must stay pending.
func (f *saleFixture) requireSubmission(t *testing.T, expected Status, expectedError error) Outcome {
	t.Helper()
	f.startReplicas()
	timeout := hangTimeout
	if expected == Pending && expectedError == nil {
		timeout = pendingTimeout
	}
	outcome, err := f.client.Submit(newContext(t, timeout), f.request)
	requireOutcome(t, outcome, err, expected, expectedError)
	return outcome
}

func (f *saleFixture) retireDestination() {
	f.client.adoptRetirements([][]byte{proof.NewRetirement(f.authority, f.client.Network(), destinationLedger, "test").AppendTo(nil)})
}

func TestSavedOrderHasTheCertificateOfItsIssuer(t *testing.T) {
	f := newSaleFixture(t, Options{})
	f.answerIssuer = f.certifyRegistration
	outcome := f.requireSubmission(t, Saved, nil)
	proofs := outcome.ListRegistrationProofs()
	if len(proofs) != 1 || proofs[0].Certified.Header.Ledger != sourceLedger || !outcome.DependsOn.IsEmpty() {
		t.Fatalf("outcome has %d registrations and depends on %v, expected that of ledger %d and none", len(proofs), outcome.DependsOn, sourceLedger)
	}
	requireNoError(t, proofs[0].Verify(f.client.Keyring()))
}

func TestLyingReplicaOfTheIssuerCannotSaveOrHideAnOrder(t *testing.T) {
	for name, lie := range replicaLies {
		for _, expected := range []Status{Pending, Saved} {
			t.Run(name+"/"+expected.String(), func(t *testing.T) {
				f := newSaleFixture(t, Options{})
				f.answerIssuer = func(r reply, watch *api.Watch) {
					if r.Index == 1 {
						lie(r)
					} else if expected == Saved {
						f.certifyRegistration(r, watch)
					}
				}
				outcome := f.requireSubmission(t, expected, nil)
				if expected == Pending && !errors.Is(outcome.Cause, ErrUnavailable) {
					t.Errorf("cause is %v, expected %v", outcome.Cause, ErrUnavailable)
				}
			})
		}
	}
}

func TestRegistrationMustMatchTheOrder(t *testing.T) {
	for name, edit := range map[string]func(*message.Event){
		"outputs":     func(event *message.Event) { event.OutputsHash[0]++ },
		"destination": func(event *message.Event) { event.Ledger = thirdLedger },
		"issuers":     func(event *message.Event) { event.Ledgers.Add(thirdLedger) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newSaleFixture(t, Options{})
			edit(&f.registered)
			f.answerIssuer = f.certifyRegistration
			f.requireSubmission(t, Pending, ErrDishonestLedger)
		})
	}
}

func TestLookupByIDDoesNotTrustTheOutputsOfTheDestination(t *testing.T) {
	for name, edit := range map[string]func(*receipt.State){
		"honest": func(*receipt.State) {},
		"other issuer": func(output *receipt.State) {
			output.Backing = receipt.Backing{{Issuer: destinationLedger, Quantity: receipt.Tonne}}
		},
		"added issuer": func(output *receipt.State) {
			output.Backing = append(slices.Clone(output.Backing), receipt.Share{Issuer: destinationLedger, Quantity: 1})
		},
		"other quantity": func(output *receipt.State) { output.Backing = receipt.Backing{{Issuer: sourceLedger, Quantity: 1}} },
		"other owner":    func(output *receipt.State) { output.Owner[0]++ },
		"other origin":   func(output *receipt.State) { output.Origin[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			f := newSaleFixture(t, Options{})
			edit(&f.settled.Receipts[0].State)
			f.answerIssuer = f.certifyRegistration
			f.startReplicas()
			outcome, err := f.client.GetOutcome(newContext(t, hangTimeout), f.request.ID)
			if name == "honest" {
				requireOutcome(t, outcome, err, Saved, nil)
			} else {
				requireOutcome(t, outcome, err, Pending, ErrDishonestLedger)
			}
		})
	}
}

func TestFaultyIssuerIsSkipped(t *testing.T) {
	f := newSaleFixture(t, Options{})
	f.client.faults.addProvenFault(sourceLedger)
	f.requireSubmission(t, Saved, nil)
}

func TestFastOutcomeNeedsAFastOrderAndAFastCaller(t *testing.T) {
	t.Run("both", func(t *testing.T) {
		f := newSaleFixture(t, Options{Fast: true})
		outcome := f.requireSubmission(t, Saved, nil)
		stored, err := f.client.ParseTrustedOutcome(f.request, f.client.EncodeOutcome(&outcome))
		requireNoError(t, err)
		byID, err := f.client.GetFastOutcome(newContext(t, hangTimeout), f.request.ID)
		requireNoError(t, err)
		for _, actual := range []Outcome{outcome, stored, byID} {
			if expected := label.NewSet(sourceLedger, destinationLedger); actual.Status != Saved || actual.DependsOn != expected {
				t.Errorf("outcome is %v and depends on %v, expected SAVED and %v", actual.Status, actual.DependsOn, expected)
			}
		}
	})
	t.Run("only the order", func(t *testing.T) {
		f := newSaleFixture(t, Options{Fast: true})
		file, err := EncodeOrderFile(f.client.Network(), f.request)
		requireNoError(t, err)
		f.request, err = ParseOrderFile(f.client.Manifest(), file)
		requireNoError(t, err)
		f.requireSubmission(t, Pending, nil)
	})
	t.Run("only the caller", func(t *testing.T) {
		f := newSaleFixture(t, Options{})
		f.request.Fast = true
		f.requireSubmission(t, Pending, nil)
	})
}

func TestModeOfBuiltOrders(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	c, fast, owner := network.client, Options{Fast: true}, network.owner.PublicKey()
	first, second := network.newView(receipt.ID{1}, 0, sourceLedger).State, network.newView(receipt.ID{2}, 1, thirdLedger).State
	merged := first
	merged.Backing = receipt.Backing{{Issuer: sourceLedger, Quantity: 1}, {Issuer: thirdLedger, Quantity: 1}}
	requireMode := func(name string, expected receipt.Mode) func(*Request, error) {
		return func(request *Request, err error) {
			requireNoError(t, errors.Join(err, request.Validate(c.keyring.LedgerCount())))
			if header := &request.Order.Header; header.Mode != expected || !header.HasIssuersOf(request.InputStates) {
				t.Errorf("%s: mode is %v with the issuers %v, expected %v", name, header.Mode, header.Issuers, expected)
			}
		}
	}
	requireMode("default", receipt.ModeConfirmed)(c.BuildTransfer([]receipt.State{first}, sourceLedger, owner, Options{}))
	requireMode("fast", receipt.ModeFast)(c.BuildTransfer([]receipt.State{first}, destinationLedger, owner, fast))
	requireMode("confirmed", receipt.ModeConfirmed)(c.BuildTransfer([]receipt.State{first}, destinationLedger, owner, Options{Fast: true, Confirmed: true}))
	requireMode("two sources", receipt.ModeConfirmed)(c.BuildTransfer([]receipt.State{first, second}, destinationLedger, owner, fast))
	requireMode("two issuers", receipt.ModeConfirmed)(c.BuildTransfer([]receipt.State{merged}, destinationLedger, owner, fast))
	requireMode("split by issuer", receipt.ModeFast)(c.BuildSplitByIssuer(merged, Options{}))
	byHand := receipt.Order{Header: receipt.OrderHeader{Mode: receipt.ModeFast}, Items: []receipt.Item{receipt.NewTransfer(&merged, owner)}}
	requireMode("by hand", receipt.ModeConfirmed)(NewOrder(c.Network(), byHand, []receipt.State{merged}), nil)
}

func TestIssuerDecidesAfterTheRetirementOfTheDestination(t *testing.T) {
	for name, options := range map[string]Options{"default": {}, "fast": {Fast: true}} {
		t.Run(name+"/registered", func(t *testing.T) {
			f := newSaleFixture(t, options)
			f.answerIssuer = f.certifyRegistration
			issuer := f.client.getSession(sourceLedger)
			issuer.lock()
			issuer.tickScheduled = true // The issuer's answer must not need the tick that reports the retirement to its session.
			issuer.unlock()
			f.retireDestination()
			outcome := f.requireSubmission(t, Saved, nil)
			stored, err := f.client.ParseTrustedOutcome(f.request, f.client.EncodeOutcome(&outcome))
			requireNoError(t, err)
			for _, actual := range []Outcome{outcome, stored} {
				if !actual.IsDestinationRetired || !actual.DependsOn.IsEmpty() || len(actual.Receipts) != 1 || !actual.Receipts[0].State.Equal(&f.settled.Receipts[0].State) {
					t.Errorf("outcome is %+v, expected the stranded output", actual)
				}
			}
		})
		t.Run(name+"/abandoned", func(t *testing.T) {
			f := newSaleFixture(t, options)
			f.answerIssuer = func(r reply, _ *api.Watch) { r.claimExpiry(true) }
			f.retireDestination()
			if outcome := f.requireSubmission(t, Refused, nil); outcome.Reason != message.ReasonDestinationFaulty || !outcome.IsDestinationRetired {
				t.Errorf("outcome is %+v, expected %v at a retired destination", outcome, message.ReasonDestinationFaulty)
			}
		})
	}
}

func TestSplitByIssuerIsSavedIfOneIssuerHasRegisteredItBeforeTheRetirement(t *testing.T) {
	f := newSaleFixture(t, Options{})
	merged := f.newView(receipt.ID{1}, 1, destinationLedger).State
	merged.Backing = receipt.Backing{{Issuer: sourceLedger, Quantity: 2}, {Issuer: thirdLedger, Quantity: 2}}
	divided, err := f.client.BuildSplit(merged, []uint64{1}, Options{Fast: true})
	if err != nil || divided.HasFastMode() {
		t.Fatalf("error is %v, expected a confirmed order for a split that divides a share", err)
	}
	request, err := f.client.BuildSplitByIssuer(merged, Options{})
	requireNoError(t, err)
	f.setRequest(t, request)
	f.answerIssuer = func(r reply, watch *api.Watch) {
		if r.Ledger == sourceLedger {
			f.certifyRegistration(r, watch)
		} else {
			r.claimExpiry(true)
		}
	}
	f.retireDestination()
	outcome := f.requireSubmission(t, Saved, nil)
	if !outcome.IsDestinationRetired || len(outcome.Receipts) != 1 || !slices.Equal(outcome.Receipts[0].State.Backing, merged.Backing[:1]) {
		t.Errorf("outcome is %+v, expected only the stranded output of the issuer that has registered it", outcome)
	}
}

func TestLookupByIDNeedsOnlyThePartOfTheOrderThatAnIssuerHas(t *testing.T) {
	f := newSaleFixture(t, Options{})
	states := []receipt.State{f.newView(receipt.ID{1}, 1, destinationLedger).State, f.newView(receipt.ID{2}, 1, destinationLedger).State}
	states[1].Backing = receipt.Backing{{Issuer: thirdLedger, Quantity: 1}}
	request, err := f.client.BuildTransfer(states, destinationLedger, receipt.PublicKey{3}, Options{})
	requireNoError(t, err)
	part := (&receipt.ItemSelector{Order: &request.Order}).SelectItems([]int{0})
	forged := part
	forged.Header.Issuers = label.NewSet(sourceLedger, destinationLedger)
	f.setScript(fakeScript{register: f.scriptRegistration(request), query: func(replica proof.ReplicaID, query *api.Query) []byte {
		switch {
		case query.Kind != api.QueryPartialOrder || replica.Ledger != sourceLedger:
			return nil
		case replica.Index == 1:
			return forged.AppendTo(nil)
		}
		return part.AppendTo(nil)
	}})
	f.retireDestination()
	outcome, err := f.client.GetOutcome(newContext(t, hangTimeout), request.ID)
	requireOutcome(t, outcome, err, Saved, nil)
	if count := len(outcome.ListRegistrationProofs()); count != 2 {
		t.Errorf("outcome has %d registrations, expected 2", count)
	}
}

func TestSettledOrderIsUndoneIfItsDestinationIsRetiredBeforeTheRegistration(t *testing.T) {
	f := newSaleFixture(t, Options{})
	f.answerIssuer = func(r reply, _ *api.Watch) { r.claimExpiry(true) }
	f.requireSubmission(t, Pending, nil)
	f.retireDestination()
	f.requireSubmission(t, Refused, nil)
}

func TestIssuerDecidesAFastOrderThatDependsOnARetiredLedger(t *testing.T) {
	for _, isFastCaller := range []bool{false, true} {
		for _, expected := range []Status{Saved, Refused} {
			t.Run(fmt.Sprint(isFastCaller, "/", expected), func(t *testing.T) {
				f := newSaleFixture(t, Options{Fast: true})
				f.request.Fast, f.answerIssuer = isFastCaller, f.certifyRegistration
				f.settled.Receipts[0].Label.Entries = append(f.settled.Receipts[0].Label.Entries, label.New(thirdLedger).Entries...)
				if expected == Refused {
					f.answerIssuer = func(r reply, _ *api.Watch) { r.claimExpiry(true) }
				}
				f.client.adoptRetirements([][]byte{proof.NewRetirement(f.authority, f.client.Network(), thirdLedger, "test").AppendTo(nil)})
				if outcome := f.requireSubmission(t, expected, nil); outcome.IsDestinationRetired || !outcome.DependsOn.IsEmpty() {
					t.Errorf("outcome is %+v, expected a final one at a remaining destination", outcome)
				}
			})
		}
	}
}

func TestStoredProofReplacesAnIssuerThatCannotAnswer(t *testing.T) {
	for _, test := range []struct {
		name     string
		options  Options
		isDown   bool
		expected Status
		err      error
	}{
		{name: "down", isDown: true, expected: Saved},
		{name: "pruned", expected: Saved},
		{name: "pruned, proof of a fast order", options: Options{Fast: true}, expected: Pending, err: ErrPruned},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newSaleFixture(t, test.options)
			f.client.profile.Directory = t.TempDir()
			var isPruned atomic.Bool
			f.answerIssuer = func(r reply, watch *api.Watch) {
				if isPruned.Load() {
					r.claimExpiry(false)
				} else {
					f.certifyRegistration(r, watch)
				}
			}
			outcome := f.requireSubmission(t, Saved, nil)
			isPruned.Store(true)
			f.request.Fast = false
			f.requireSubmission(t, Pending, ErrPruned)
			_, err := f.client.SaveTradeProof(t.Context(), f.request, &outcome)
			requireNoError(t, err)
			f.isIssuerDown.Store(test.isDown)
			f.requireSubmission(t, test.expected, test.err)
		})
	}
}

func TestStoredProofReplacesADestinationThatIsDown(t *testing.T) {
	f := newSaleFixture(t, Options{})
	f.client.profile.Directory, f.answerIssuer = t.TempDir(), f.certifyRegistration
	outcome := f.requireSubmission(t, Saved, nil)
	_, err := f.client.SaveTradeProof(t.Context(), f.request, &outcome)
	requireNoError(t, err)
	f.isIssuerDown.Store(true)
	f.isDestinationDown.Store(true)
	outcome, err = f.client.GetOutcome(newContext(t, hangTimeout), f.request.ID)
	requireOutcome(t, outcome, err, Saved, nil)
	if len(outcome.ListRegistrationProofs()) != 1 || len(outcome.Receipts) != 1 {
		t.Errorf("outcome is %+v, expected one registration and one output", outcome)
	}
}

func TestFailFastEndsTheWaitForAnIssuerThatIsDown(t *testing.T) {
	f := newSaleFixture(t, Options{})
	f.isIssuerDown.Store(true)
	f.startReplicas()
	ctx, _ := WithFailFast(newContext(t, hangTimeout))
	outcome, err := f.client.Watch(ctx, f.request)
	requireOutcome(t, outcome, err, Pending, nil)
	if ctx.Err() != nil || !errors.Is(outcome.Cause, ErrUnavailable) {
		t.Fatalf("cause is %v with context error %v, expected %v before the timeout", outcome.Cause, ctx.Err(), ErrUnavailable)
	}
}

func TestOrderOfAnEarlierReleaseIsSavedOnceItsIssuerHasTheSettlingBlock(t *testing.T) {
	for acceptingCount, expected := range map[uint8]Status{2: Pending, 3: Saved} {
		t.Run(expected.String(), func(t *testing.T) {
			f := newSaleFixture(t, Options{})
			header := receipt.OrderHeader{Destination: destinationLedger, Deadline: f.request.ID.Deadline(), Mode: receipt.ModeFast}
			earlier := NewOrder(f.client.Network(), receipt.Order{Header: header, Items: f.request.Order.Items}, nil)
			earlier.InputStates = f.request.InputStates
			file, err := EncodeOrderFile(f.client.Network(), earlier)
			requireNoError(t, err)
			earlier, err = ParseOrderFile(f.client.Manifest(), file)
			requireNoError(t, err)
			f.setRequest(t, earlier)
			f.answerIssuer = func(r reply, watch *api.Watch) {
				if r.Index > 0 && r.Index < acceptingCount && watch.SettledHeight > 0 {
					r.response.AcceptedTags = append(r.response.AcceptedTags, r.tag)
				}
			}
			f.requireSubmission(t, expected, nil)
		})
	}
}

// The header names no issuers, so a destination that names only itself is not checked.
func TestLookupByIDOfAnEarlierReleasesOrderDoesNotTrustTheIssuersOfTheDestination(t *testing.T) {
	knownbug.ExpectFailure(t, "the order is SAVED with a false issuer", func(t *testing.T) {
		f := newSaleFixture(t, Options{})
		header := receipt.OrderHeader{Destination: destinationLedger, Deadline: f.request.ID.Deadline()}
		earlier := NewOrder(f.client.Network(), receipt.Order{Header: header, Items: f.request.Order.Items}, nil)
		earlier.InputStates = f.request.InputStates
		f.setRequest(t, earlier)
		f.settled.Receipts[0].State.Backing = receipt.Backing{{Issuer: destinationLedger, Quantity: receipt.Tonne}}
		f.startReplicas()
		if outcome, _ := f.client.GetOutcome(newContext(t, hangTimeout), earlier.ID); outcome.Status == Saved {
			t.Error("the order is SAVED with a false issuer")
		}
	})
}

func TestCancelReturnsTheOutcomeOfTheOrder(t *testing.T) {
	for _, expected := range []Status{Refused, Saved} {
		t.Run(expected.String(), func(t *testing.T) {
			f := newSaleFixture(t, Options{})
			f.answerIssuer = f.certifyRegistration
			f.startReplicas()
			script, isCancelled := *f.script.Load(), new(atomic.Bool)
			script.decide = func(replica proof.ReplicaID, tag uint64, response *api.ResponseBatch) {
				if event := f.settled; replica.Ledger == destinationLedger && isCancelled.Load() {
					if expected == Refused {
						event = message.Event{Kind: message.EventRefused, ID: f.request.ID, Reason: message.ReasonCancelled}
					}
					f.addOutcomes(response, destinationLedger, []uint64{tag}, event)
				}
			}
			script.exchange = func(_ proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
				for _, submit := range batch.Submits {
					cancellation, err := message.ParseRequest(submit.Request)
					if id := cancellation.ComputeID(f.client.Network()); err == nil && cancellation.OwnerSignature == f.owner.Sign(id) {
						isCancelled.Store(true)
						f.addOutcomes(response, destinationLedger, []uint64{submit.Tag}, message.Event{Kind: message.EventRelayed, ID: id})
					}
				}
				batch.Submits = nil
				return nil
			}
			f.setScript(script)
			_, err := f.client.BuildCancel(f.request, receipt.PublicKey{3}, Options{})
			if !errors.Is(err, ErrPermissionDenied) {
				t.Errorf("the buyer's error is %v, expected %v", err, ErrPermissionDenied)
			}
			outcome, err := f.client.CancelByID(newContext(t, hangTimeout), f.request.ID, func([]receipt.PublicKey) (Signer, error) { return f.owner, nil })
			requireOutcome(t, outcome, err, expected, nil)
		})
	}
}

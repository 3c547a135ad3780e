package client

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/idlist"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// earlierID names no ledger of a fakeNetwork.
var earlierID = homeID.ReplaceHome(200)

// encodeIDList returns the answer to query from a list of author that has only listedIDs.
func (n *fakeNetwork) encodeIDList(author proof.ReplicaID, query api.IDListQuery, listedIDs ...receipt.ID) []byte {
	var prefixes []uint64
	for _, id := range listedIDs {
		prefixes = append(prefixes, idlist.GetPrefix(id[:]))
	}
	list := idlist.EncodeList(n.client.Network(), author, NewSigner(n.keys[author]), prefixes)
	var result api.IDListResult
	for _, id := range query.ReceiptIDs {
		page, _ := idlist.ReadPage(func(offset int64, size int) ([]byte, error) { return list[offset:][:size], nil }, id)
		result.Pages = append(result.Pages, page)
	}
	return encodeQuery(result)
}

// scriptIDLists also reports registries without gaps.
func scriptIDLists(answer func(mirror proof.ReplicaID, query api.IDListQuery) []byte) func(proof.ReplicaID, *api.Query) []byte {
	return func(replica proof.ReplicaID, query *api.Query) []byte {
		if query.Kind == api.QueryRegistryGaps {
			return encodeQuery(api.RegistryGaps{})
		}
		var parameters api.IDListQuery
		if query.Kind != api.QueryIDList || json.Unmarshal(query.Body, &parameters) != nil {
			return nil
		}
		return answer(replica, parameters)
	}
}

// addIDLists makes each replica a mirror of the lists of a network whose only receipt is registered.
func (n *fakeNetwork) addIDLists(script fakeScript, registered *message.ReceiptView) fakeScript {
	script.query = scriptIDLists(func(mirror proof.ReplicaID, query api.IDListQuery) []byte {
		author := proof.ReplicaID{Ledger: query.Issuer, Index: mirror.Index}
		if state := &registered.State; state.Backing.Contains(query.Issuer) && state.ID.GetHome() != query.Issuer {
			return n.encodeIDList(author, query, state.ID)
		}
		return n.encodeIDList(author, query)
	})
	return script
}

func TestUnrelatedOutageLeavesAnOldIDVerified(t *testing.T) {
	t.Parallel()
	network := startFakeLedgers(t, receipt.NetworkID{1}, 4)
	view := network.newConfirmedView(1, sourceLedger, destinationLedger)
	view.State.ID = earlierID
	script := network.addIDLists(newHomeScript(label.NewSet(thirdLedger), view, view), view)
	// The first mirror has no list, and one replica of the ledger that is down has listed the ID falsely.
	script.query = scriptIDLists(func(mirror proof.ReplicaID, query api.IDListQuery) []byte {
		if mirror.Ledger == sourceLedger {
			return nil
		}
		listedIDs := [proof.ReplicaCount][]receipt.ID{1: {earlierID}}
		return network.encodeIDList(proof.ReplicaID{Ledger: query.Issuer, Index: mirror.Index}, query, listedIDs[mirror.Index]...)
	})
	network.setScript(script)
	if found := network.findVerifiedReceipt(t, earlierID); found.Ledger != destinationLedger || !found.Unavailable.Contains(thirdLedger) {
		t.Fatalf("ledger is %d and unavailable ledgers are %v, expected %d and %d", found.Ledger, found.Unavailable, destinationLedger, thirdLedger)
	}
}

func TestLiarDoesNotPassForTheIssuerInAnUpgradedNetwork(t *testing.T) {
	bothLedgers, liarID := label.NewSet(sourceLedger, destinationLedger), homeID.ReplaceHome(thirdLedger)
	// The real receipt is from sourceLedger and rests at destinationLedger. thirdLedger shows it as its own issuance.
	for name, test := range map[string]struct {
		id   receipt.ID
		down label.Set
		// answer, unless nil, replaces the honest lists.
		answer func(n *fakeNetwork, mirror proof.ReplicaID, query api.IDListQuery) []byte
	}{
		"old ID that names the liar while the holder is down": {id: liarID, down: label.NewSet(destinationLedger)},
		"old ID that names the liar while both are down":      {id: liarID, down: bothLedgers},
		"other old ID":                     {id: earlierID, down: bothLedgers},
		"new ID":                           {id: homeID, down: bothLedgers},
		"holder that denies having the ID": {id: liarID},
		"no lists":                         {id: liarID, down: bothLedgers, answer: func(*fakeNetwork, proof.ReplicaID, api.IDListQuery) []byte { return nil }},
		"lists that the mirrors have signed": {id: liarID, down: bothLedgers, answer: func(n *fakeNetwork, mirror proof.ReplicaID, query api.IDListQuery) []byte {
			return n.encodeIDList(mirror, query)
		}},
		"list of one lying replica from each mirror": {id: liarID, down: bothLedgers, answer: func(n *fakeNetwork, _ proof.ReplicaID, query api.IDListQuery) []byte {
			return n.encodeIDList(proof.ReplicaID{Ledger: query.Issuer}, query)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeLedgers(t, receipt.NetworkID{1}, 4)
			registered, forgery := network.newConfirmedView(2, sourceLedger, destinationLedger), network.newConfirmedView(0, thirdLedger, thirdLedger)
			registered.State.ID, forgery.State.ID = test.id, test.id
			script := network.addIDLists(newHomeScript(test.down, registered, forgery), registered)
			if test.answer != nil {
				script.query = scriptIDLists(func(mirror proof.ReplicaID, query api.IDListQuery) []byte { return test.answer(network, mirror, query) })
			}
			network.setScript(script)
			found, err := network.client.FindReceipts(newContext(t, hangTimeout), test.id)
			if err != nil && !errors.Is(err, ErrTaintUnverified) || !found[0].IsControllerUnverified {
				t.Fatalf("result is %+v with error %v, expected an unverified record", found, err)
			}
		})
	}
}

func TestLiarDoesNotPassForAnIssuerWhoseRegistryHasGaps(t *testing.T) {
	// The real receipt is from sourceLedger, whose registry lacks it, and rests at destinationLedger, which is down.
	for name, test := range map[string]struct {
		id                        receipt.ID
		gaps                      api.RegistryGaps
		hasList, isListed, isReal bool
	}{
		"unlocated digest":                      {id: earlierID, gaps: api.RegistryGaps{LacksEarlierIDs: true}},
		"located digest":                        {id: earlierID, gaps: api.RegistryGaps{LacksEarlierIDs: true}, hasList: true, isListed: true},
		"located digest that names its issuer":  {id: homeID, gaps: api.RegistryGaps{LacksEarlierIDs: true}, hasList: true},
		"unregistered output":                   {id: homeID, gaps: api.RegistryGaps{LacksOutputs: true}, hasList: true},
		"real ID that the converting one lacks": {id: earlierID, gaps: api.RegistryGaps{LacksEarlierIDs: true}, hasList: true, isReal: true},
		"real ID that names no such output":     {id: earlierID, gaps: api.RegistryGaps{LacksOutputs: true}, isReal: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeLedgers(t, receipt.NetworkID{1}, 4)
			network.client.recordGracePeriod = 4 * recordGracePeriod
			claimed := network.newConfirmedView(0, thirdLedger, thirdLedger)
			claimed.State.ID = test.id
			script := newHomeScript(label.NewSet(destinationLedger), claimed, claimed)
			answerLists := scriptIDLists(func(mirror proof.ReplicaID, query api.IDListQuery) []byte {
				switch author := (proof.ReplicaID{Ledger: query.Issuer, Index: mirror.Index}); {
				case query.Issuer == sourceLedger && !test.hasList:
					return nil
				case query.Issuer == sourceLedger && test.isListed:
					return network.encodeIDList(author, query, test.id)
				default:
					return network.encodeIDList(author, query)
				}
			})
			script.query = func(replica proof.ReplicaID, query *api.Query) []byte {
				if query.Kind == api.QueryRegistryGaps && replica.Ledger == sourceLedger {
					return encodeQuery(test.gaps)
				}
				return answerLists(replica, query)
			}
			network.setScript(script)
			if test.isReal {
				network.findVerifiedReceipt(t, test.id)
				return
			}
			found, err := network.client.FindReceipts(newContext(t, hangTimeout), test.id)
			if err != nil || !found[0].IsControllerUnverified {
				t.Fatalf("result is %+v with error %v, expected an unverified record", found, err)
			}
		})
	}
}

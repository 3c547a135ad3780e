package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/idlist"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// In an upgraded network any ledger can claim to have issued an ID, because an earlier ID names no home. A record's
// first issuer stands in for the home once every other ledger is ruled out: by its registry, or by its ID list while it is down
// or its registry has gaps. A gap matters only during an outage, because the real receipt's controller otherwise shows it.

// getHome returns the issuer whose registry must have the state of the live view.
func (c *Client) getHome(view *message.ReceiptView) label.LedgerID {
	if c.Network().HasOnlyHomeIDs() {
		return view.State.ID.GetHome()
	}
	return view.State.Backing.Issuers().First()
}

// markContestedIDs sets IsControllerUnverified of each of records, which are ACTIVE, whose ID may belong to other metal.
func (c *Client) markContestedIDs(ctx context.Context, records []*Receipt) {
	if c.Network().HasOnlyHomeIDs() || len(records) == 0 {
		return
	}
	var unavailable label.Set
	ids := make([]receipt.ID, len(records))
	for index, record := range records {
		ids[index], unavailable = record.State.ID, unavailable.Union(record.Unavailable)
	}
	trusted := c.listTrustedLedgers()
	registries := c.readRegistries(ctx, trusted.Subtract(unavailable), trusted.Intersect(unavailable), ids)
	unavailable = trusted.Subtract(registries.answered)
	nonIssuers := c.listNonIssuers(ctx, unavailable.Union(registries.lackingEarlierIDs), ids)
	for index, record := range records {
		record.Unavailable = record.Unavailable.Union(unavailable.Subtract(label.NewSet(record.Ledger)))
		hasOtherAsset := slices.ContainsFunc(registries.issued[ids[index]], func(state *receipt.State) bool { return !state.HasSameAsset(&record.State) })
		withGaps := registries.lackingEarlierIDs.Union(registries.lackingOutputs.Intersect(label.NewSet(ids[index].GetHome())))
		possibleIssuers := unavailable.Union(withGaps.Subtract(registries.registrars[ids[index]].Union(label.NewSet(c.getHome(&record.ReceiptView)))))
		record.IsControllerUnverified = record.IsControllerUnverified || hasOtherAsset || !possibleIssuers.IsSubsetOf(nonIssuers[index])
	}
}

// registryAnswers holds the states that the answered ledgers have registered, and those ledgers that have each of api.RegistryGaps.
type registryAnswers struct {
	issued                                      map[receipt.ID][]*receipt.State
	registrars                                  map[receipt.ID]label.Set
	answered, lackingEarlierIDs, lackingOutputs label.Set
}

// readRegistries asks ledgers for their entries of ids and, unless unavailable is empty, for their gaps.
func (c *Client) readRegistries(ctx context.Context, ledgers, unavailable label.Set, ids []receipt.ID) (registries registryAnswers) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var homes label.Set
	for _, id := range ids {
		homes.Add(id.GetHome())
	}
	type answer struct {
		gaps  api.RegistryGaps
		views []message.ReceiptView
	}
	responses := callLedgers(ledgers, func(ledger label.LedgerID) (result answer, err error) {
		var query api.RegistryGapsQuery
		if homes.Contains(ledger) { // An output's ID names its issuer.
			query.Unavailable = unavailable
		}
		if !unavailable.IsEmpty() { // This precedes the read, since a gap can close between the two.
			queryContext, cancelQuery := context.WithTimeout(ctx, taintTimeout)
			result.gaps, err = queryMatchingJSON[api.RegistryGaps](queryContext, c, ledger, api.QueryRegistryGaps, encodeQuery(query))
			cancelQuery()
		}
		if err == nil {
			result.views, err = c.readViews(ledger, ids, &readCall{ctx: ctx, prefersRegistry: true, endsOnOutage: true, knownIndexes: []int{}})
		}
		return result, err
	})
	registries.issued, registries.registrars = map[receipt.ID][]*receipt.State{}, map[receipt.ID]label.Set{}
	var gracePeriod <-chan time.Time
	for range cap(responses) {
		select {
		case <-gracePeriod:
			return registries
		case response := <-responses:
			if response.err != nil {
				continue
			}
			registries.answered.Add(response.ledger)
			if response.value.gaps.LacksEarlierIDs {
				registries.lackingEarlierIDs.Add(response.ledger)
			}
			if response.value.gaps.LacksOutputs {
				registries.lackingOutputs.Add(response.ledger)
			}
			for index := range response.value.views {
				if view := &response.value.views[index]; isRegisteredBy(view, response.ledger) {
					registries.issued[view.State.ID] = append(registries.issued[view.State.ID], &view.State)
					registries.registrars[view.State.ID] = registries.registrars[view.State.ID].Union(label.NewSet(response.ledger))
				}
			}
			gracePeriod = time.After(c.recordGracePeriod)
		}
	}
	return registries
}

// listNonIssuers returns, for each of ids, those of issuers that have provably not issued it.
func (c *Client) listNonIssuers(ctx context.Context, issuers label.Set, ids []receipt.ID) []label.Set {
	nonIssuers := make([]label.Set, len(ids))
	var mutex sync.Mutex
	responses := callLedgers(issuers, func(issuer label.LedgerID) (struct{}, error) {
		mirrors := idlist.ListMirrors(issuer, c.keyring.RemainingLedgers()).Subtract(issuers)
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentSelections)
		for start := 0; start < len(ids) && ctx.Err() == nil; start += api.MaxIDListQueryIDs {
			group.Go(func() error {
				query := api.IDListQuery{Issuer: issuer, ReceiptIDs: ids[start:min(start+api.MaxIDListQueryIDs, len(ids))]}
				deniers, err := c.queryMirrors(ctx, mirrors, query)
				mutex.Lock()
				defer mutex.Unlock()
				for offset, id := range query.ReceiptIDs {
					// The list omits the IDs that name the issuer, since it has created more of them.
					if deniers[offset].HasHonestReplica() && id.GetHome() != issuer {
						nonIssuers[start+offset].Add(issuer)
					}
				}
				return err
			})
		}
		return struct{}{}, group.Wait()
	})
	for range cap(responses) {
		<-responses // After an error, the IDs stay unverified.
	}
	return nonIssuers
}

// queryMirrors returns, for each ID of query, the issuer's replicas whose lists lack it. It fails if it gets too few lists.
func (c *Client) queryMirrors(ctx context.Context, mirrors label.Set, query api.IDListQuery) (deniers []tracking.ReplicaSet, err error) {
	deniers = make([]tracking.ReplicaSet, len(query.ReceiptIDs))
	var authors tracking.ReplicaSet
	accept := func(replicaIndex uint8, answer []byte) error {
		var result api.IDListResult
		if err := boundedjson.Unmarshal(answer, &result); err != nil || len(result.Pages) != len(deniers) {
			return fmt.Errorf("%w: the answer has %d pages, expected %d", idlist.ErrInvalidList, len(result.Pages), len(deniers))
		}
		_ = c.keyring.AddEpochChain(result.EpochChain) // Without it, the page of a new key is invalid.
		for index, page := range result.Pages {
			isAbsent, err := idlist.VerifyAbsence(c.keyring, proof.ReplicaID{Ledger: query.Issuer, Index: replicaIndex}, page, query.ReceiptIDs[index])
			if err != nil {
				return err
			} else if isAbsent {
				deniers[index].Add(replicaIndex)
			}
		}
		authors.Add(replicaIndex)
		// A lying author can list any ID, so only a quorum ends the search for two lists without it.
		if authors.Len() < proof.QuorumSize && slices.ContainsFunc(deniers, func(replicas tracking.ReplicaSet) bool { return !replicas.HasHonestReplica() }) {
			return errTooFewAnswers
		}
		return nil
	}
	err = ErrUnavailable
	for mirror := range mirrors.All() {
		mirrorContext, cancel := context.WithTimeout(ctx, c.recordGracePeriod)
		err = c.collectAnswers(mirrorContext, mirror, api.QueryIDList, encodeQuery(query), proof.MaxFaultyReplicas+1, activeGracePeriod, accept)
		cancel()
		if err == nil {
			break
		}
	}
	return deniers, err
}

package ledger_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var rulesByName = map[string]receipt.Rule{
	"holder": receipt.RuleHolder, "owner-and-holder": receipt.RuleOwnerAndHolder, "expired": receipt.RuleExpiredLock,
	"freeze": receipt.RuleFreeze, "reassign": receipt.RuleReassign, "separate": receipt.RuleSeparate,
}

// addTerms gives the first item the option lock or freeze, and its first input the option rule with signers.
func (s *script) addTerms(a *arguments, order *receipt.Order, inputs []receipt.State) {
	item := &order.Items[0]
	if holder := a.getString("lock", ""); holder != "" {
		item.Terms = &receipt.Terms{Lock: receipt.Lock{Holder: s.getOwner(holder), Purpose: receipt.PurposePledge}}
		if duration := a.getString("expires", ""); duration != "" {
			item.Terms.Lock.ExpiresAt = s.now.Add(a.parseDuration(duration))
		}
	}
	if reference := a.getString("freeze", ""); reference != "" {
		item.Terms = &receipt.Terms{Freeze: receipt.Freeze{Reference: reference, Since: order.Header.Deadline}}
	}
	authorization := newManifest(s.policies).NewAuthorization(rulesByName[a.getString("rule", "")], &inputs[0])
	if names := a.getList("signers"); len(names) > 0 {
		authorization.Signers = nil
		for _, name := range names {
			authorization.Signers = append(authorization.Signers, s.getOwner(name))
		}
	}
	item.Inputs[0].Authorization = authorization
}

func (s *script) formatTerms(terms *receipt.Terms) string {
	var fields []string
	if terms.HasLock() {
		fields = append(fields, "lock="+s.names[terms.Lock.Holder])
	}
	if terms.HasFreeze() {
		fields = append(fields, "freeze="+terms.Freeze.Reference)
	}
	if terms.IsIndivisible() {
		fields = append(fields, "warrant="+terms.Warrant)
	}
	return strings.Join(fields, " ")
}

func (s *script) suspendOwner(a *arguments) {
	for id := range a.getLedgers("ledger").All() {
		request := &message.Request{Kind: message.RequestSuspendOwner, Owner: s.getOwner(a.values[0])}
		request.OperatorSignature = symbolic.NewSigner(a.getString("signer", "authority")).Sign(s.addressRequest(id, request))
		s.submitAndReport(id, request)
	}
}

// replaceKey takes a ledger or "authority", and the name of its new key. The given ledgers adopt that change to their manifest.
func (s *script) replaceKey(a *arguments) {
	holder, successor := proof.AuthorityHolder, s.getOwner(a.values[1])
	if a.values[0] != "authority" {
		holder = proof.KeyHolder(parseLedger(a.values[0]))
	}
	for id := range a.getLedgers("ledger").All() {
		manifest := s.nodes[id].Manifest().Clone()
		s.requireNoError(manifest.ApplyKeyChange(proof.NewKeyChange(networkID, holder, symbolic.Signer(manifest.GetKey(holder)), successor)))
		manifest.Version++
		manifest.Sign(symbolic.Signer(manifest.AuthorityKey))
		s.checker.RecordManifest(manifest)
		request := &message.Request{Kind: message.RequestUpdateManifest, Payload: manifest.Encode()}
		s.addressRequest(id, request)
		s.submitAndReport(id, request)
	}
}

func (s *script) printHoldings(a *arguments) {
	id := a.getLedger("ledger")
	for _, name := range a.values {
		ids := s.nodes[id].ListOwnedIDs(&api.HoldingsQuery{OwnerAccess: api.OwnerAccess{Owner: s.getOwner(name)}, AsHolder: a.getBool("as-holder")}, 0, math.MaxUint32).Keys
		var names []string
		for key := range slices.Chunk(ids, len(receipt.ID{})) {
			names = append(names, s.names[receipt.ID(key)])
		}
		slices.Sort(names)
		s.printLine(fmt.Sprint(name, "@", formatLedger(id), ":"), cmp.Or(strings.Join(names, " "), "none"))
	}
}

package state

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// View answers reads of a State. It has its own buffers, and changes nothing.
type View struct {
	state  *State
	buffer Record
}

// NewView returns the View of source.
func NewView(source *State) *View { return &View{state: source} }

func (v *View) getCache() *Cache {
	v.state.RefreshCache()
	return &v.state.Cache
}

// ID returns the ID of this ledger.
func (v *View) ID() label.LedgerID { return v.state.ID }

// Manifest returns the latest manifest that this ledger has adopted. The caller must not modify it.
func (v *View) Manifest() *proof.Manifest { return v.getCache().Manifest }

// KeyEpoch returns the key epoch that certifies the next block.
func (v *View) KeyEpoch() uint32 { return v.state.GetKeyEpoch() }

// RulesVersion returns the version of the rules in effect.
func (v *View) RulesVersion() uint8 { return v.state.GetRulesVersion() }

// Policy returns this ledger's policy in effect.
func (v *View) Policy() message.Policy { return v.getCache().Policies[v.state.ID] }

// FaultyLedgers returns the ledgers against which this ledger has committed evidence or the authority's declaration.
func (v *View) FaultyLedgers() label.Set { return v.getCache().Faulty }

// DisputedLedgers returns the exporters of the overdue challenges, and the issuers that this ledger's own events contradict.
func (v *View) DisputedLedgers() label.Set { return v.getCache().Disputed }

// RetiredLedgers returns the ledgers that this ledger has sealed.
func (v *View) RetiredLedgers() label.Set { return v.getCache().Retired }

// GetRetirement returns the encoded proof.Retirement of one of RetiredLedgers or of this ledger, or nil.
func (v *View) GetRetirement(retired label.LedgerID) []byte { return v.state.GetRetirement(retired) }

// Seals maps each of RetiredLedgers to the ledgers, this one included, whose Sealed for it has been applied.
func (v *View) Seals() map[label.LedgerID]label.Set {
	seals := map[label.LedgerID]label.Set{}
	for retired := range v.RetiredLedgers().All() {
		seals[retired] = v.state.GetSealSenders(retired)
	}
	return seals
}

// ChannelProgress returns the highest send time applied from sender, and the time
// of the last block that applied one of its batches.
func (v *View) ChannelProgress(sender label.LedgerID) (clock, appliedAt receipt.Timestamp) {
	channel := &v.getCache().Channels[sender]
	return channel.Clock, channel.AppliedAt
}

// CountFaultyBytes returns the size of the messages that sender has delivered since it became faulty, and of their Returns.
func (v *View) CountFaultyBytes(sender label.LedgerID) int {
	return v.state.GetLedgerCounter(SettingFaultyBytes, sender)
}

// FindDecision returns this ledger's decision on a request and the height of
// its block. A destination's decision takes precedence over a source's.
func (v *View) FindDecision(id receipt.OrderID) (height uint64, decided DecisionState) {
	found := v.state.OrderDecisions.GetDecision(&id)
	if found.State == DecisionNone {
		found = v.state.RequestDecisions.GetDecision(&id)
	}
	return found.Height, found.State
}

// FindRequestHeight returns the height of the block that had the request as an
// input, or 0. The destination's decision on an order can be in a later block.
func (v *View) FindRequestHeight(id receipt.OrderID) uint64 {
	return v.state.RequestDecisions.GetDecision(&id).Height
}

// PrefetchDecision speeds up a later lookup of the decisions on id.
func (v *View) PrefetchDecision(id *receipt.OrderID) {
	v.state.RequestDecisions.PrefetchDecision(id)
	v.state.OrderDecisions.PrefetchDecision(id)
}

package detection

import (
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// A ledger that was down or cut off during its retirement gets no channel message about
// it, and would save void orders. So each replica of a remaining ledger sends it the signed retirement.

// maybeSendRetirement does nothing unless the ledger of receiver is another one and is retired.
func (d *Detector) maybeSendRetirement(receiver proof.ReplicaID) {
	if retirement := d.config.Keyring.GetRetirement(receiver.Ledger); retirement != nil && receiver.Ledger != d.loop.ID().Ledger {
		host{d}.sendFrame(receiver, componentRetirement, retirement)
	}
}

// repeatRetirements sends each retirement again, and submits this ledger's own until it is committed.
func (d *Detector) repeatRetirements() {
	id := d.loop.ID()
	for retired := range d.config.Keyring.RetiredLedgers().All() {
		d.maybeSendRetirement(proof.ReplicaID{Ledger: retired, Index: id.Index})
	}
	if retirement := d.config.Keyring.GetRetirement(id.Ledger); retirement != nil && !d.faulty.Contains(id.Ledger) {
		d.config.SubmitPayload(message.RequestRetire, retirement)
	}
}

func (d *Detector) handleOwnRetirement(encoded []byte) error {
	own := d.loop.ID().Ledger
	retirement, err := proof.ParseRetirement(encoded)
	if err != nil || d.config.Keyring.RetiredLedgers().Contains(own) {
		return err
	}
	if retirement.Declaration.Ledger != own {
		return fmt.Errorf("the retirement is of ledger %d, expected %d", retirement.Declaration.Ledger, own)
	}
	err = d.config.Keyring.AddRetirement(encoded)
	if err == nil {
		d.loop.Logger().Error("the authority has retired this ledger; it refuses all orders")
		d.config.SubmitPayload(message.RequestRetire, d.config.Keyring.GetRetirement(own))
	}
	return err
}

// listCommittedRetirements returns the sealed ledgers, and this one if it has committed its own retirement.
func (d *Detector) listCommittedRetirements() label.Set {
	retired, own := d.config.Ledger.RetiredLedgers(), d.loop.ID().Ledger
	if d.faulty.Contains(own) && d.config.Ledger.GetRetirement(own) != nil {
		retired.Add(own)
	}
	return retired
}

package detection

import "github.com/tevora-clearing/tessera/label"

// PollUnansweredLedgers polls and returns the ledgers that may know of a block of this one above ownHeight.
func (d *Detector) PollUnansweredLedgers(ownHeight uint64) label.Set {
	ledgers := d.gossip.ListUnansweredLedgers(ownHeight)
	d.gossip.PollUnansweredLedgers(ledgers)
	return ledgers
}

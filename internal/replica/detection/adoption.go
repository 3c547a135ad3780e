package detection

// PollUnansweredLedgers is gossip.Node.PollUnansweredLedgers.
func (d *Detector) PollUnansweredLedgers() { d.gossip.PollUnansweredLedgers() }

package replica

import "github.com/tevora-clearing/tessera/proof"

// HandlePeerDisconnect records that an established connection to peer has
// broken. It is a hint that replaces a killed leader without a timer.
func (r *Replica) HandlePeerDisconnect(peer proof.ReplicaID) {
	if peer.Ledger == r.config.ID.Ledger && peer.Index < proof.ReplicaCount {
		r.core.HandleDisconnect(peer.Index)
	}
}

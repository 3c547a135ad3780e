package gossip

import (
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// ObserveDelivery records the verified header of a committed delivery.
func (n *Node) ObserveDelivery(delivery *proof.Delivery) {
	ledger := delivery.Sender()
	if int(ledger) >= len(n.chains) {
		n.syncWithKeyring()
	}
	// An acknowledgement alone has no links, and would break the chain.
	if int(ledger) >= len(n.chains) || len(delivery.Batches) == 0 {
		return
	}
	chain, segment := &n.chains[ledger], Segment{Certified: delivery.Certified, Links: delivery.Links}
	height := segment.Certified.Header.Height
	var replaced *Segment
	if chain.getHeight() > 0 && !segment.Covers(chain.getHeight()) && n.now.Sub(chain.updatedAt) < proof.ReplicaCount*n.options.Interval {
		replaced = chain.cutSegment(chain.getHeight() - uint64(min(len(chain.bodies), maxReplacedLength)))
	}
	isHead := height > chain.getHeight() && chain.extendTo(&segment)
	if !isHead {
		n.compareSegment(segment, n.keyring.EncodeEpochChain(ledger))
		// New batches below the chain restart it. One header with an inflated height would otherwise stay the head forever.
		isHead = height < chain.getBaseHeight() && delivery.EndSequence() > chain.endSequence && chain.extendTo(&segment)
	}
	chain.endSequence = max(chain.endSequence, delivery.EndSequence())
	if !isHead {
		return
	}
	n.version++
	chain.version, chain.updatedAt, chain.highestHeight = n.version, n.now, max(chain.highestHeight, height)
	if replaced != nil && len(chain.replacedHeads) < maxReplacedHeads {
		chain.replacedHeads = append(chain.replacedHeads, replaced)
	}
}

// RestoreChains starts each chain that is still empty from Host.GetHead, if its ledger has delivered batches.
func (n *Node) RestoreChains() {
	for index := range n.chains {
		ledger, chain := label.LedgerID(index), &n.chains[index]
		head := n.host.GetHead(ledger)
		if chain.getHeight() == 0 && head.Header.Height > 0 && n.host.GetReceivedHeight(ledger) > 0 {
			chain.extendTo(&Segment{Certified: head})
			n.version++
			chain.version = n.version
		}
	}
}

// sendReplacedHead sends all other ledgers one replaced head. A liar could otherwise follow each branch
// of a fork with an inflated header, so that only those are compared. Each round starts at another chain.
func (n *Node) sendReplacedHead(round int64) {
	for offset := range n.chains {
		chain := &n.chains[(uint64(round)+uint64(offset))%uint64(len(n.chains))]
		if len(chain.replacedHeads) == 0 {
			continue
		}
		segment := chain.replacedHeads[0]
		chain.replacedHeads = slices.Delete(chain.replacedHeads, 0, 1)
		for _, peer := range n.peers {
			if ledger := peer.id.Ledger; ledger != n.id.Ledger && ledger != segment.Certified.Header.Ledger && !n.keyring.RetiredLedgers().Contains(ledger) {
				n.sendSummary(peer, false, segment)
			}
		}
		return
	}
}

func (n *Node) handleSegment(segment *Segment, epochChain []byte) error {
	header := &segment.Certified.Header
	if err := segment.Links.Verify(header); err != nil {
		return err
	}
	if header.Ledger == n.id.Ledger {
		n.host.HandleOwnCertificate(segment.Certified)
	} else if int(header.Ledger) < len(n.chains) {
		n.compareSegment(*segment, epochChain)
	}
	return nil
}

// compareSegment submits evidence if other is certified and diverges from this replica's chain.
func (n *Node) compareSegment(other Segment, epochChain []byte) {
	header := &other.Certified.Header
	chain := &n.chains[header.Ledger]
	if chain.getHeight() == 0 || n.host.IsAccused(header.Ledger) {
		return
	}
	if header.Height >= chain.getBaseHeight() {
		n.maybeSubmitFork(chain.cutSegment(header.Height), &other, epochChain)
	}
	mayBeArchived := header.Height < chain.getBaseHeight() || chain.getHeight() < header.Height && header.Height <= chain.highestHeight
	if mayBeArchived && !n.searchedLedgers.Contains(header.Ledger) {
		n.searchedLedgers.Add(header.Ledger)
		n.host.FindSegment(header.Ledger, header.Height, func(own *Segment) {
			n.searchedLedgers.Remove(header.Ledger)
			if own != nil {
				n.maybeSubmitFork(own, &other, epochChain)
			}
		})
	}
}

func (n *Node) maybeSubmitFork(own, other *Segment, otherEpochs []byte) {
	low, high := own, other
	epochChains := [2][]byte{n.keyring.EncodeEpochChain(own.Certified.Header.Ledger), otherEpochs}
	if low.Certified.Header.Height > high.Certified.Header.Height {
		low, high, epochChains[0], epochChains[1] = high, low, epochChains[1], epochChains[0]
	}
	evidence := &proof.Evidence{
		Kind: proof.EvidenceFork, Fork: proof.Fork{Low: low.Certified, High: high.Certified, Links: high.Links}, EpochChains: epochChains,
	}
	lowHeader := &low.Certified.Header
	if high.Covers(lowHeader.Height) && high.getHash(lowHeader.Height) != lowHeader.Hash() && evidence.Verify(n.keyring) == nil {
		n.host.SubmitAccusation(evidence)
	}
}

func (n *Node) recordHeads(peer *peer, heads []head) {
	var changed label.Set
	for _, reported := range heads {
		if int(reported.ledger) >= len(n.chains) || reported.height == 0 {
			continue
		}
		peer.heads = append(peer.heads, make([]head, len(n.chains)-len(peer.heads))...)
		if peer.heads[reported.ledger] != reported {
			peer.heads[reported.ledger] = reported
			changed.Add(reported.ledger)
		}
	}
	peer.unchecked = peer.unchecked.Union(changed)
	if !changed.IsEmpty() {
		n.checkHeads(peer, true)
	}
}

// checkHeads compares the heads of peer with this replica's chains. A head is
// only a claim, so on a mismatch the peer, which has the certificate, gets this
// replica's segment. A head above the chain waits for the chain to reach it.
func (n *Node) checkHeads(peer *peer, maySearch bool) {
	for ledger := range peer.unchecked.All() {
		switch reported, chain := &peer.heads[ledger], &n.chains[ledger]; {
		case reported.height > chain.getHeight():
		case n.host.IsAccused(ledger):
			peer.unchecked.Remove(ledger)
		case reported.height < chain.getBaseHeight():
			if maySearch && !peer.isSearching {
				n.checkArchivedHead(peer, *reported)
			}
		case reported.matchesHash(chain.getHash(reported.height)):
			peer.unchecked.Remove(ledger)
		default:
			n.sendSummary(peer, false, chain.cutSegment(reported.height))
			return // One segment per round bounds the cost of false heads.
		}
	}
}

func (n *Node) checkArchivedHead(peer *peer, reported head) {
	peer.isSearching = true
	n.host.FindSegment(reported.ledger, reported.height, func(own *Segment) {
		peer.isSearching = false
		if own != nil && own.Covers(reported.height) && !reported.matchesHash(own.getHash(reported.height)) {
			n.sendSummary(peer, false, own)
		} else if peer.heads[reported.ledger] == reported {
			peer.unchecked.Remove(reported.ledger)
		}
	})
}

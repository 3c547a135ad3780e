package statesync

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

// shouldProveEntries reports whether to stop waiting for a second peer. A proof costs more than a comparison of digests.
func (b *backfill) shouldProveEntries(now clock.Instant) bool {
	round := b.round
	return len(round.entries) > 0 && !round.isUnproven && ((round.listResponders()|b.silentPeers).Len() == proof.ReplicaCount-1 || now >= b.computeDeadline())
}

// mayHaveOneSource spares the source the reads for attestations while a second peer confirms its entries.
func (b *backfill) mayHaveOneSource() bool {
	return b.failureCount > 0 || (b.silentPeers|b.peersWithoutCompact).Len() >= proof.ReplicaCount-attestationQuorum
}

// verifyAttestations is safe on any thread.
func (s *Syncer) verifyAttestations(source uint8, response *Message, entries []storagetypes.Entry) []storagetypes.Entry {
	if s.attester == nil || !entries[0].IsCompact {
		return nil
	}
	entries = s.attester.selectAttestedEntries(source, response, entries)
	if s.host.VerifyCertificates(entries) != nil {
		return nil
	}
	return entries
}

// proveEntries accepts those entries of the round that attestations or their certified headers prove.
func (b *backfill) proveEntries(roundDuration time.Duration) {
	round, later := b.round, b.verified
	source, response, received := b.source, round.response, round.entries
	var entries []storagetypes.Entry
	readLaterEntry := func(height uint64) (storagetypes.Entry, error) {
		if len(later) > 0 && height <= later[0].Height {
			return later[later[0].Height-height], nil
		}
		return b.store.ReadEntry(height)
	}
	b.isBusy = true
	b.host.RunInBackground(func() {
		entries = b.verifyAttestations(source, response, received)
		if len(entries) == 0 {
			entries = b.host.SelectProvenEntries(round.height, received, readLaterEntry)
		}
	}, func(clock.Instant) {
		b.isBusy, round.isUnproven = false, len(entries) == 0
		if !round.isUnproven {
			b.finishRound(entries, roundDuration)
		}
	})
}

func (h syncerHost) SelectProvenEntries(height uint64, entries []storagetypes.Entry, readLaterEntry ReadEntryFunc) []storagetypes.Entry {
	if h.VerifyCertificates(entries) != nil {
		return nil
	}
	return SelectProvenEntries(h.config.Keyring, height, entries, readLaterEntry)
}

// ReadEntryFunc returns the verified entry at height.
type ReadEntryFunc func(height uint64) (storagetypes.Entry, error)

// SelectProvenEntries implements Host.SelectProvenEntries for entries that Host.VerifyCertificates has accepted.
func SelectProvenEntries(keyring *proof.Keyring, height uint64, entries []storagetypes.Entry, readLaterEntry ReadEntryFunc) (proven []storagetypes.Entry) {
	verifier := compaction.BlockVerifier{VerifyCertificate: keyring.VerifyCertificate}
	for laterHeight := compaction.GetWindowEnd(height); laterHeight > height && entries[0].IsCompact; laterHeight-- {
		later, err := readLaterEntry(laterHeight)
		if err != nil {
			return nil
		}
		verifier.AddTrustedBlock(laterHeight, later.Block)
	}
	for index, entry := range entries {
		certified, err := proof.ParseCertifiedHeader(entry.CertifiedHeader)
		header, events := &certified.Header, blockdata.Events{Encoded: entry.Events}
		if err != nil || entry.Height != height-uint64(index) || entry.Time != int64(header.Time) || !hasPlausibleEventCount(entry.Events) ||
			events.BuildTree() != nil || events.Root() != header.EventsRoot || entry.IsCompact && verifier.VerifyBlock(header, &entry) != nil {
			break
		}
		entry.Fingerprints = nil // No header covers them, and the index derives its keys from the contents.
		proven = append(proven, entry)
	}
	return proven
}

// hasPlausibleEventCount bounds the Merkle tree of unverified events, which takes about 100 bytes for each, however small.
func hasPlausibleEventCount(events []byte) bool {
	const exemptEventCount, minAverageEventBytes = 1 << 16, 32
	reader := codec.NewReader(events)
	for count := exemptEventCount + len(events)/minAverageEventBytes; count > 0 && reader.Len() > 0; count-- {
		reader.ReadBytes()
	}
	return reader.Finish() == nil
}

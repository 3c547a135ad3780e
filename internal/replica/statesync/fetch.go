package statesync

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// offerInterval is the period of offer requests, which also renew the leases.
	offerInterval = time.Second / 2
	// stallTimeout ends a download that has had no chunk for this long and that
	// only possible liars still offer.
	stallTimeout = 30 * time.Second
	// abandonTimeout ends any download without progress, once a later snapshot is attested.
	abandonTimeout = 2 * stallTimeout
)

// fetcher selects a snapshot from the peers' offers and downloads it.
type fetcher struct {
	*Syncer
	offers        [proof.ReplicaCount][]Offer
	nextOfferTime clock.Instant
	download      *download
}

func (f *fetcher) handleOffers(from uint8, offers []Offer) { f.offers[from] = offers }

func (f *fetcher) countAttestations(offer Offer) (count int) {
	for _, offers := range f.offers {
		if slices.Contains(offers, offer) {
			count++
		}
	}
	return count
}

// selectTarget returns the highest offer that an honest replica attests.
func (f *fetcher) selectTarget() (target Offer) {
	for _, offers := range f.offers {
		for _, offer := range offers {
			if offer.Height > target.Height && f.countAttestations(offer) >= attestationQuorum {
				target = offer
			}
		}
	}
	return target
}

func (f *fetcher) isUnavailable(now clock.Instant, d *download) bool {
	count := f.countAttestations(d.target)
	return d.chunks[d.storedCount] == nil && (count == 0 || (count < attestationQuorum && now >= d.progressTime.Add(stallTimeout)))
}

// advanceFetch ignores snapshots up to replayableHeight, which the replica reaches from its own log.
func (f *fetcher) advanceFetch(now clock.Instant, minHeight, replayableHeight uint64) clock.Instant {
	obsoleteHeight := max(replayableHeight, f.store.SnapshotHeight())
	target := f.selectTarget()
	isTargetUseful := minHeight > 0 && target.Height >= minHeight && target.Height > obsoleteHeight
	if d := f.download; d != nil && !d.isWriting && f.isObsolete(now, d, obsoleteHeight, isTargetUseful) {
		f.closeDownload()
	}
	if f.download == nil && isTargetUseful {
		f.download, f.nextOfferTime = &download{target: target, progressTime: now, chunks: map[int][]byte{}}, now
	}
	f.maybeStartFileRepair()
	needsOffers := minHeight > 0 || (f.download != nil && !f.download.isRepair())
	if !needsOffers {
		clear(f.offers[:])
	}
	if !needsOffers && f.download == nil {
		return clock.Never
	}
	if now >= f.nextOfferTime {
		f.nextOfferTime = now.Add(offerInterval)
		if needsOffers {
			f.pollPeers()
		}
	}
	if f.download != nil && f.download.writer != nil {
		f.storeChunks()
		f.requestChunks(now)
	}
	return f.nextOfferTime
}

func (f *fetcher) isObsolete(now clock.Instant, d *download, obsoleteHeight uint64, isTargetUseful bool) bool {
	if !d.isRepair() {
		isSuperseded := isTargetUseful && f.selectTarget().Height > d.target.Height && now >= d.progressTime.Add(abandonTimeout)
		return d.target.Height <= obsoleteHeight || isSuperseded || f.isUnavailable(now, d)
	}
	// Peers that have a later snapshot may have removed the file.
	damaged := f.store.ListDamagedFiles()
	return isTargetUseful || len(damaged) == 0 || damaged[0].ComputeHash() != d.writer.files[0].Description().ComputeHash()
}

// maybeStartFileRepair needs no quorum, because the replica's own snapshot has the file's hashes.
func (f *fetcher) maybeStartFileRepair() {
	if f.download != nil {
		return
	}
	if damaged := f.store.ListDamagedFiles(); len(damaged) > 0 {
		f.download = &download{writer: newDownloadWriter(f.store, nil, damaged[:1]), chunks: map[int][]byte{}}
	}
}

func (f *fetcher) pollPeers() {
	var height uint64
	if f.download != nil {
		height = f.download.target.Height
	}
	for peer := range f.iteratePeers {
		f.host.Send(peer, &Message{Kind: KindOfferRequest, Height: height})
	}
	// A description contains a block, so it is requested at polls 1, 2, 4, 8, 16, 32, 48...
	if d := f.download; d != nil && d.writer == nil {
		d.pollCount++
		if d.pollCount&(d.pollCount-1) == 0 || d.pollCount%16 == 0 {
			for peer := range f.iteratePeers {
				f.sendRequest(peer, &Message{Kind: KindDescriptionRequest, Height: height})
			}
		}
	}
}

func (f *fetcher) handleDescription(now clock.Instant, response *Message) {
	d := f.download
	if d == nil || d.writer != nil || response.Snapshot.Digest() != d.target.Digest {
		return
	}
	var err error
	response.Snapshot.EpochChain, err = f.host.AddEpochChain(response.Snapshot.EpochChain)
	if err == nil && f.host.VerifyCertificates([]storagetypes.Entry{response.Snapshot.Entry}) == nil {
		d.writer, d.progressTime = newDownloadWriter(f.store, response.Snapshot, response.Snapshot.Files), now
	}
}

func (f *fetcher) closeDownload() {
	if f.download.writer != nil {
		if err := f.download.writer.Close(); err != nil {
			f.err = err
		}
	}
	f.download = nil
}

package legacy

import (
	"bytes"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// cache holds decoded copies of the small tables, for one store generation.
type cache struct {
	isLoaded   bool
	generation uint64

	manifest        *proof.Manifest
	encodedManifest []byte
	knownLedgers    label.Set
	disputed        label.Set
	faulty          label.Set
	retired         label.Set
	rulesVersion    uint8
	announced       [label.MaxLedgers]announcement
	// informedPeers have been sent this ledger's latest Announcement.
	informedPeers label.Set
	// hasPendingSweep means that the timer of sweepPendingOrders is set.
	hasPendingSweep bool

	channelStates    [label.MaxLedgers]channelState
	modifiedChannels label.Set
}

func (l *Ledger) refreshCache() {
	if l.isLoaded && l.generation == l.store.Generation() {
		return
	}
	l.isLoaded, l.generation = true, l.store.Generation()
	l.faulty, l.rulesVersion = decodeSet(l.getSetting(settingFaulty)), l.GetStoredRulesVersion()
	if encoded := l.getSetting(settingManifest); encoded == nil {
		l.setManifest(l.genesis, nil)
	} else if !bytes.Equal(encoded, l.encodedManifest) {
		manifest, err := parseCertifiedManifest(encoded)
		checkStoredValue("manifest", err)
		l.setManifest(manifest, encoded)
	}
	l.hasPendingSweep = l.getSetting(settingPendingSweep) != nil
	l.retired = decodeSet(l.getSetting(settingRetired))
	l.loadChannels()
	l.loadDisputedLedgers()
	l.loadAnnouncements()
}

func (l *Ledger) setManifest(manifest *proof.Manifest, encoded []byte) {
	l.manifest, l.encodedManifest = manifest, bytes.Clone(encoded)
	l.knownLedgers = label.NewRangeSet(len(manifest.Ledgers))
}

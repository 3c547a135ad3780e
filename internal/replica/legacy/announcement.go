package legacy

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// announcement is what this ledger knows of the rules of a ledger, which may be
// itself. Without a stored one, it is rules version 0 and the manifest's policy.
type announcement struct {
	rulesVersion uint8
	policy       message.Policy
}

// hasAnnouncedRules reports whether peer is known to execute rules version minVersion
// or a later one. Only then may it get a message that earlier versions drop as malformed.
func (l *Ledger) hasAnnouncedRules(peer label.LedgerID, minVersion uint8) bool {
	if peer == l.id {
		return l.rulesVersion >= minVersion
	}
	return l.announced[peer].rulesVersion >= minVersion
}

// sendAnnouncements tells receivers this ledger's rules version and policy. A change
// is announced to all ledgers. Otherwise an Announcement only precedes the first message
// to a peer, so that it never makes an unused channel unresponsive.
func (l *Ledger) sendAnnouncements(receivers label.Set) {
	if l.rulesVersion < rulesVersion2 {
		return
	}
	l.setInformedPeers(l.informedPeers.Union(receivers))
	outgoing := message.Message{Kind: message.KindAnnouncement, RulesVersion: l.rulesVersion, Policy: l.announced[l.id].policy}
	encoded := outgoing.AppendTo(nil)
	receivers.Remove(l.id)
	for receiver := range receivers.Subtract(l.retired).All() {
		l.output.SendMessage(receiver, encoded, false)
	}
}

func (l *Ledger) setInformedPeers(peers label.Set) {
	l.informedPeers = peers
	l.settings.Put([]byte{settingInformedPeers}, peers.AppendTo(nil))
}

// handleAnnouncement records the sender's rules. A sender that has upgraded must be
// informed again, because it has dropped the Announcements that it could not decode.
func (l *Ledger) handleAnnouncement(received *preparedMessage) {
	previousVersion := l.announced[received.Author].rulesVersion
	if l.rulesVersion < rulesVersion2 || received.RulesVersion < previousVersion {
		return
	}
	l.putAnnouncement(received.Author, announcement{received.RulesVersion, received.Policy})
	l.maybeRecordVersion3Time(received.Author)
	if previousVersion < rulesVersion2 && received.RulesVersion >= rulesVersion2 {
		l.unblockOrders(awaitedUpgradesKey)
	}
	switch sender := label.NewSet(received.Author); {
	case received.RulesVersion == previousVersion:
	case l.hasChangedPolicy():
		l.sendAnnouncements(sender)
	default:
		l.setInformedPeers(l.informedPeers.Subtract(sender))
	}
	if previousVersion < rulesVersion3 {
		l.repeatFaults(label.NewSet(received.Author))
	}
	if received.RulesVersion > previousVersion {
		l.sendSealed(l.retired, label.NewSet(received.Author))
	}
}

func (l *Ledger) putAnnouncement(author label.LedgerID, latest announcement) {
	l.announced[author] = latest
	l.announcements.Put([]byte{byte(author)}, latest.policy.AppendTo([]byte{latest.rulesVersion}))
}

// loadAnnouncements fills the cache from the manifest and the table.
func (l *Ledger) loadAnnouncements() {
	l.informedPeers = decodeSet(l.getSetting(settingInformedPeers))
	clear(l.announced[:])
	for index := range l.manifest.Ledgers {
		l.announced[index].policy = l.manifest.Ledgers[index].GenesisPolicy()
	}
	l.announcements.Scan(0, func(key, value []byte) bool {
		stored, reader := &l.announced[key[0]], codec.NewReader(value)
		stored.rulesVersion = reader.ReadUint8()
		reader.Advance(stored.policy.DecodeAt(reader.Position()))
		checkStoredValue("announcement", reader.Finish())
		return true
	})
}

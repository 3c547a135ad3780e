package statesync

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// syncerHost implements Host.
type syncerHost struct{ *Loader }

func (h syncerHost) Send(to uint8, message *Message) {
	h.loop.SendToPeer(to, message.AppendTo([]byte{h.config.FrameKind}))
}

func (h syncerHost) RunInBackground(work func(), done func(clock.Instant)) {
	h.loop.RunInBackground(work, func() { done(h.loop.Now()) })
}

func (h syncerHost) AddEpochChain(chain []byte) ([]byte, error) {
	err := h.config.Keyring.AddEpochChain(chain)
	return h.config.Keyring.EncodeEpochChain(h.loop.ID().Ledger), err
}

func (h syncerHost) VerifyCertificates(entries []storagetypes.Entry) error {
	var items []signing.Item
	for _, entry := range entries {
		certified, err := proof.ParseCertifiedHeader(entry.CertifiedHeader)
		if err != nil {
			return err
		}
		block, err := consensus.ParseBlock(entry.Block)
		if err != nil {
			return err
		}
		if certified.Header.Ledger != h.loop.ID().Ledger || certified.Header.Height != entry.Height ||
			(!entry.IsCompact && certified.Header.InputsDigest != block.Hash()) {
			return fmt.Errorf("%w: it is not for the block at height %d", proof.ErrInvalidCertificate, entry.Height)
		}
		items, err = h.config.Keyring.AppendCertificateItems(items, &certified)
		if err != nil {
			return err
		}
	}
	valid := make([]bool, len(items))
	h.config.Verifier.VerifyBatch(items, valid)
	if index := slices.Index(valid, false); index >= 0 {
		return fmt.Errorf("%w: bad signature at height %d", proof.ErrInvalidCertificate, entries[index/proof.QuorumSize].Height)
	}
	return nil
}

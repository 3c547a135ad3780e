package channel

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// A verification task ends at either limit. The count fills a batch of 64 signatures.
const (
	taskDeliveries = 21
	taskBytes      = 256 << 10
)

// replacedKeysLifetime is how long after a key change a block may have deliveries under the old keys, which a thief
// could use. It lets every replica learn of the change. Queued deliveries get half of it, so no follower rejects a selection.
const replacedKeysLifetime = 10 * time.Minute

// verifyEntries marks each entry verified or invalid, and reports whether all are valid.
func (e *Endpoint) verifyEntries(entries []*entry) bool {
	allValid, minTime := true, max(e.config.WallTime(), e.certified.Header.Time).Add(-replacedKeysLifetime/2)
	for _, queued := range entries {
		if !queued.isInvalid && e.config.Keyring.CheckKeysValidSince(&queued.Certified.Header, minTime) != nil {
			queued.isVerified, queued.isInvalid, allValid = false, true, false
			e.Counters.DeliveriesRejected++
		}
	}
	entries, deliveries := selectUnverified(entries)
	return e.recordVerification(entries, e.verifyEach(deliveries)) && allValid
}

func selectUnverified(entries []*entry) (unverified []*entry, deliveries []*proof.Delivery) {
	for _, queued := range entries {
		if !queued.isVerified && !queued.isInvalid {
			unverified, deliveries = append(unverified, queued), append(deliveries, queued.Delivery)
		}
	}
	return unverified, deliveries
}

// recordVerification takes the result of verifyEach for entries, and reports whether all are valid.
func (e *Endpoint) recordVerification(entries []*entry, errs []error) bool {
	allValid := true
	for index, err := range errs {
		entries[index].isVerified, entries[index].isInvalid = err == nil, err != nil
		if err != nil {
			e.Counters.DeliveriesRejected++
			e.maybePenalizeFailure(entries[index], err)
			allValid = false
		}
	}
	return allValid
}

// maybeResetVerification has entries verified again if the keyring has changed. A dishonest sender's key
// change can invalidate a verified delivery, and followers would reject every block that has it.
func (e *Endpoint) maybeResetVerification(entries []*entry) {
	revision := e.config.Keyring.Revision()
	if revision == e.keyringRevision {
		return
	}
	e.keyringRevision = revision
	for _, queued := range entries {
		queued.isVerified = false
	}
}

// VerifyProposedDeliveries checks the proofs and certificates of a proposed block's deliveries.
// It reads no channel state.
func (e *Endpoint) VerifyProposedDeliveries(deliveries []*proof.Delivery, blockTime receipt.Timestamp) error {
	for _, delivery := range deliveries {
		if err := e.config.Keyring.CheckKeysValidSince(&delivery.Certified.Header, blockTime.Add(-replacedKeysLifetime)); err != nil {
			return err
		}
	}
	return errors.Join(e.verifyEach(deliveries)...)
}

func (e *Endpoint) verifyEach(deliveries []*proof.Delivery) []error {
	errs := make([]error, len(deliveries))
	bounds, size := []int{0}, 0
	for index, delivery := range deliveries {
		size += len(delivery.Encoded)
		if end := index + 1; end == len(deliveries) || end-bounds[len(bounds)-1] == taskDeliveries || size >= taskBytes {
			bounds, size = append(bounds, end), 0
		}
	}
	e.config.RunParallel(len(bounds)-1, func(task int) {
		start, end := bounds[task], bounds[task+1]
		verifyBatch(e.config.Keyring, deliveries[start:end], errs[start:end])
	})
	return errs
}

// verifyBatch hashes only the messages of deliveries with a valid certificate.
func verifyBatch(keyring *proof.Keyring, deliveries []*proof.Delivery, errs []error) {
	verifyCertificates(keyring, deliveries, errs)
	if !slices.ContainsFunc(errs, func(err error) bool { return err != nil }) {
		proof.VerifyInclusions(deliveries, errs)
		return
	}
	for index, delivery := range deliveries {
		if errs[index] == nil {
			errs[index] = delivery.VerifyInclusion()
		}
	}
}

func verifyCertificates(keyring *proof.Keyring, deliveries []*proof.Delivery, errs []error) {
	items := make([]signing.Item, 0, len(deliveries)*proof.QuorumSize)
	for index, delivery := range deliveries {
		items, errs[index] = keyring.AppendCertificateItems(items, &delivery.Certified)
	}
	valid := make([]bool, len(items))
	keyring.Verifier().VerifyBatch(items, valid)
	for index, delivery := range deliveries {
		if errs[index] != nil {
			continue
		}
		if slices.Contains(valid[:proof.QuorumSize], false) {
			errs[index] = fmt.Errorf("%w: delivery from ledger %d at height %d: a vote signature does not verify",
				proof.ErrInvalidCertificate, delivery.Sender(), delivery.Certified.Header.Height)
		}
		valid = valid[proof.QuorumSize:]
	}
}

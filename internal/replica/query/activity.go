package query

import (
	"encoding/json"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/signing"
)

var errNoSubscription = newError(api.ErrorCode_NOT_FOUND, "this stream follows no owners at that sequence; start again with sequence 0")

// addedOwner is a follower whose signature and earlier activity are not checked yet.
type addedOwner struct {
	api.FollowedOwner
	follower              *follower
	isAccepted, wasActive bool
}

// handleActivity follows the added owners at once, so that no block escapes while they are
// checked in the background. Nothing is reported before that check has ended.
func (s *Service) handleActivity(q request, parameters api.ActivityQuery) (response, error) {
	addedCount := len(parameters.Added) / api.FollowedOwnerBytes
	if len(parameters.Added)%api.FollowedOwnerBytes != 0 || max(addedCount, len(parameters.Removed)) > api.MaxActivityOwners {
		return response{}, newError(api.ErrorCode_INVALID, "added has %d bytes and removed has %d owners, expected at most %d owners in each, of %d bytes in added",
			len(parameters.Added), len(parameters.Removed), api.MaxActivityOwners, api.FollowedOwnerBytes)
	}
	height := s.config.Engine.CommittedHeight()
	s.skipTo(height)
	current := s.byClient[q.client.ID]
	if parameters.Sequence == 0 {
		current = s.startSubscription(q.client)
	} else if current == nil || current.nextSequence != parameters.Sequence {
		return response{}, errNoSubscription
	}
	current.nextSequence = 0
	for _, owner := range parameters.Removed {
		s.removeFollower(current, owner)
	}
	added := make([]addedOwner, 0, addedCount)
	needsSignatures := !q.client.CanSeeLedger(s.loop.ID().Ledger)
	for encoded := range slices.Chunk(parameters.Added, api.FollowedOwnerBytes) {
		owner := addedOwner{FollowedOwner: api.ParseFollowedOwner([api.FollowedOwnerBytes]byte(encoded))}
		owner.follower, owner.isAccepted = s.addFollower(current, owner.Owner)
		owner.isAccepted = owner.isAccepted && (!needsSignatures || s.isCurrentExpiry(owner.Expiry))
		added = append(added, owner)
	}
	return response{
		isCached: len(added) == 0,
		build: func() ([]byte, error) {
			if needsSignatures {
				s.verifyAddedOwners(q, added)
			}
			for index, owner := range added {
				added[index].wasActive = owner.isAccepted && owner.AfterHeight < height && mayHaveEvents(q.meter, &owner.FollowedOwner)
			}
			return nil, nil
		},
		finish: func() ([]byte, error) { return s.reportActivity(current, parameters.Sequence, added, height) },
	}, nil
}

// verifyAddedOwners is safe on any thread.
func (s *Service) verifyAddedOwners(q request, added []addedOwner) {
	items, valid := make([]signing.Item, len(added)), make([]bool, len(added))
	for index, owner := range added {
		items[index] = signing.Item{PublicKey: owner.Owner, Digest: owner.Digest(s.config.Keyring.Network(), q.client.Key), Signature: owner.Signature}
	}
	s.config.Verifier.VerifyBatch(items, valid)
	q.meter.addWork(len(items), signatureCost)
	for index := range added {
		added[index].isAccepted = added[index].isAccepted && valid[index]
	}
}

// mayHaveEvents reports false only if the archive proves that owner has no event above its AfterHeight.
func mayHaveEvents(store archive.Store, owner *api.FollowedOwner) bool {
	heights, err := findOwnerHeights(store, indexkey.ForOwner(owner.Owner[:]), owner.AfterHeight+1, 1)
	return len(heights) > 0 || err != nil
}

// reportActivity ends the query that added owners at addedHeight.
func (s *Service) reportActivity(current *subscription, sequence uint64, added []addedOwner, addedHeight uint64) ([]byte, error) {
	if s.byClient[current.client.ID] != current {
		return nil, errNoSubscription
	}
	for _, owner := range added {
		if !owner.isAccepted {
			s.removeFollower(current, owner.Owner)
			owner.follower.markActive(api.ActivityUnknown)
		} else if owner.wasActive {
			owner.follower.markActive(addedHeight)
		}
	}
	current.nextSequence = sequence + 1
	return json.Marshal(api.ActivityResult{Height: s.height, Owners: current.takeActivity()})
}

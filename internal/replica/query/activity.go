package query

import (
	"encoding/json"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/signing"
)

var errNoSubscription = newError(api.ErrorCode_NOT_FOUND, "this stream follows no owners at that sequence; start again with sequence 0")

// handleActivity follows the added owners at once, so that no block escapes while the index is searched for the earlier ones.
func (s *Service) handleActivity(q request) (response, error) {
	parameters, err := api.ParseActivityQuery(q.body)
	if err != nil {
		return response{}, attachCode(api.ErrorCode_INVALID, err)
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
	if s.hasExpiredFollower(q.meter, current) {
		s.EndSubscription(q.client.ID)
		return response{}, errNoSubscription
	}
	for _, owner := range parameters.Removed {
		s.removeFollower(current, owner)
	}
	reports := current.takeReports()
	unknown, refused := s.addFollowers(current, parameters.Added)
	return response{
		isCached: len(unknown) == 0 && !slices.ContainsFunc(reports, func(report ownerReport) bool { return !report.isAuthorized }),
		build: func() ([]byte, error) {
			for _, f := range unknown {
				if mayHaveEvents(q.meter, &f.access) {
					reports = append(reports, ownerReport{f, height})
				}
			}
			return json.Marshal(api.ActivityResult{Height: height, Owners: append(s.selectAuthorized(q.meter, reports), refused...)})
		},
		finish: func() { current.nextSequence = parameters.Sequence + 1 },
	}, nil
}

// hasExpiredFollower reports whether current depends on an expired signature. A client renews or removes each one earlier.
func (s *Service) hasExpiredFollower(m *meter, current *subscription) bool {
	now := s.loop.WallTime()
	if now <= current.minExpiry || current.client.CanSeeLedger(s.loop.ID().Ledger) {
		return false
	}
	m.addWork(len(current.followers), recordCost)
	current.minExpiry = now.Add(message.MaxLifetime)
	for _, f := range current.followers {
		current.minExpiry = min(current.minExpiry, f.access.Expiry)
	}
	return current.minExpiry < now
}

// addFollowers returns the followers whose earlier activity only the index knows, and the owners that it does not follow.
func (s *Service) addFollowers(current *subscription, owners []api.FollowedOwner) (unknown []*follower, refused []api.OwnerActivity) {
	seesAllOwners := current.client.CanSeeLedger(s.loop.ID().Ledger)
	for _, access := range owners {
		var f *follower
		if seesAllOwners || (access.CertificateKey == current.client.Key && s.isCurrentExpiry(access.Expiry) && access.IsValidFor(access.Owner)) {
			access.Account = nil // It would triple the memory of a follower.
			f = s.addFollower(current, access)
		}
		if f == nil {
			refused = append(refused, api.OwnerActivity{Owner: access.Owner, Height: api.ActivityUnknown})
			continue
		}
		f.isAuthorized, current.minExpiry = seesAllOwners, min(current.minExpiry, access.Expiry)
		if !s.isKnownQuiet(&access) {
			unknown = append(unknown, f)
		}
	}
	return unknown, refused
}

// selectAuthorized verifies a follower's signature at its first report, so that an idle owner costs
// no verification. It is safe on any thread, because a subscription has one query at a time.
func (s *Service) selectAuthorized(m *meter, reports []ownerReport) (activity []api.OwnerActivity) {
	var unverified []*follower
	var items []signing.Item
	for _, report := range reports {
		if !report.isAuthorized {
			access := &report.access
			unverified = append(unverified, report.follower)
			items = append(items, signing.Item{PublicKey: access.GetSigner(access.Owner), Digest: access.Digest(s.config.Keyring.Network()), Signature: access.Signature})
		}
	}
	valid := make([]bool, len(items))
	if len(items) > 0 {
		s.config.Verifier.VerifyBatch(items, valid)
	}
	m.addWork(len(items), signatureCost)
	for index, f := range unverified {
		f.isAuthorized = valid[index]
	}
	for _, report := range reports {
		if report.isAuthorized {
			activity = append(activity, api.OwnerActivity{Owner: report.access.Owner, Height: report.height})
		}
	}
	return activity
}

// mayHaveEvents reports false only if the archive proves that owner has no event above its AfterHeight.
func mayHaveEvents(store archive.Store, owner *api.FollowedOwner) bool {
	heights, err := findOwnerHeights(store, indexkey.ForOwner(owner.Owner[:]), owner.AfterHeight+1, 1)
	return len(heights) > 0 || err != nil
}

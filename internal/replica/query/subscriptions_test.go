package query

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRemovalKeepsOtherFollowersOfTheSameOwnerKey(t *testing.T) {
	table := new(subscriptionTable)
	table.skipTo(0)
	current, removalOrder := table.startSubscription(session.Client{}), []byte{2, 1, 4, 0, 3}
	for suffix := range byte(len(removalOrder)) {
		table.addFollower(current, api.FollowedOwner{Owner: receipt.PublicKey{31: suffix}})
	}
	for _, suffix := range removalOrder {
		table.removeFollower(current, receipt.PublicKey{31: suffix})
		table.RecordActivity(table.height+1, []uint64{0})
		reports := current.takeReports()
		if len(reports) != len(current.followers) {
			t.Errorf("%d followers are active after removing %d, expected %d", len(reports), suffix, len(current.followers))
		}
	}
}

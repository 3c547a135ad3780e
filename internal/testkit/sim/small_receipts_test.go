package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestMilligramSplitsLeaveRoomForOtherReceipts(t *testing.T) {
	t.Parallel()
	runScenario(t, limitReceiptMemory(destination, 220), func(s scenario) {
		var parts []receipt.State
		split := s.submitMilligramSplit(s.issueReceipt(issuer), destination, 10)
		for s.RunFor(3 * time.Second); split.IsSaved(); s.RunFor(3 * time.Second) {
			parts = append(parts, split.Outputs()[1:]...)
			split = s.submitMilligramSplit(split.Outputs()[0], destination, 10)
		}
		s.moveReceipt(s.issueReceipt(issuer), destination)
		s.expect(!split.IsDone(), "the outcome is %+v, expected the last split to be shed", split.Event)
		s.expectSaved(s.SubmitOrder(destination, time.Minute, parts, receipt.NewMerge(parts, Owner(1))))
		s.expectSaved(split)
	})
}

func TestMilligramSplitsLeaveRoomForOtherSmallReceipts(t *testing.T) {
	knownbug.ExpectFailure(t, "another receipt's split is not saved", func(t *testing.T) {
		runScenario(t, limitReceiptMemory(destination, 220), func(s scenario) {
			split := s.submitMilligramSplit(s.issueReceipt(issuer), destination, 10)
			for s.RunFor(3 * time.Second); split.IsSaved(); s.RunFor(3 * time.Second) {
				split = s.submitMilligramSplit(split.Outputs()[0], destination, 10)
			}
			other := s.submitMilligramSplit(s.moveReceipt(s.issueReceipt(issuer), destination), destination, 10)
			s.RunFor(10 * time.Second)
			s.expect(other.IsSaved(), "another receipt's split is not saved")
		})
	})
}

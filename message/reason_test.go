package message_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/messagetest"
	"github.com/tevora-clearing/tessera/message"
)

// All releases must agree on which statements are invalid, since those are evidence.
func TestReturnOfEarlierHeaderCarriesOnlyVersion1Reasons(t *testing.T) {
	const reason = message.ReasonIssuerUnresponsive
	for carried, isValid := range map[message.Reason]bool{reason: false, reason.MapToVersion1(): true} {
		returned := messagetest.NewMessage(message.KindReturn, messagetest.NewState(1))
		returned.Reason = carried
		returned.Order.SetIssuers(nil)
		_, err := message.ParseMessage(returned.AppendTo(nil))
		if (err == nil) != isValid {
			t.Errorf("error for reason %v is %v, expected valid=%t", carried, err, isValid)
		}
	}
}

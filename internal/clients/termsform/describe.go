package termsform

import (
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/quote"
	"github.com/tevora-clearing/tessera/receipt"
)

// Describe returns a phrase for the lock and one for the freeze, if t has them. describeKey names the holder.
func (t Terms) Describe(describeKey func(receipt.PublicKey) string) (phrases []string) {
	if lock := t.Lock; lock != nil {
		phrase := fmt.Sprintf("LOCKED to %s for %s", describeKey(lock.Holder), lock.Purpose)
		if lock.ExpiresAt != nil {
			phrase += " until " + lock.ExpiresAt.Format(time.RFC3339)
		}
		phrases = append(phrases, phrase)
	}
	if t.Freeze != nil {
		phrases = append(phrases, fmt.Sprintf("FROZEN since %s under %s", t.Freeze.Since.Format(time.RFC3339), quote.FormatText(t.Freeze.Reference)))
	}
	return phrases
}

// FormatAddress is a describeKey for a reader who has no names of keys.
func FormatAddress(key receipt.PublicKey) string { return key.Address().String() }

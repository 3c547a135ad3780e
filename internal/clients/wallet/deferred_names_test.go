package wallet

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

// recordingOperation records each recipient for whom it obtains a signer.
type recordingOperation struct {
	Operation
	seller     receipt.PublicKey
	recipients []receipt.PublicKey
}

func (o *recordingOperation) BuildRequest(_ context.Context, w *Wallet) (*client.Request, error) {
	recipient, err := w.ParseOwner("buyer")
	if err == nil {
		_, err = w.FindSigner(o.seller)
	}
	if err == nil {
		o.recipients = append(o.recipients, recipient)
	}
	return nil, err
}

func TestBuildSignsOnlyForCurrentNames(t *testing.T) {
	w := &Wallet{Profile: identity.Profile{Directory: t.TempDir()}}
	first, firstError := w.Profile.CreateKey("first")
	second, secondError := w.Profile.CreateKey("second")
	path, pathError := w.Profile.GetContactPath("buyer")
	requireNoError(t, errors.Join(firstError, secondError, pathError))
	operation := &recordingOperation{seller: identity.GetPublicKey(first)}
	var expected []receipt.PublicKey
	for index, key := range []receipt.PublicKey{identity.GetPublicKey(first), identity.GetPublicKey(second)} {
		requireNoError(t, errors.Join(w.Profile.AddContact(identity.Contact{Name: "buyer", PublicKey: key}), os.Chtimes(path, time.Time{}, time.Unix(int64(index+1), 0))))
		for range 3 {
			_, err := w.BuildRequest(t.Context(), operation)
			requireNoError(t, err)
			expected = append(expected, key)
		}
		requireNoError(t, os.Remove(path))
	}
	if _, err := w.BuildRequest(t.Context(), operation); !errors.Is(err, client.ErrInvalidRequest) || !slices.Equal(operation.recipients, expected) {
		t.Errorf("recipients are %v and the removed contact has error %v, expected %v and an input error", operation.recipients, err, expected)
	}
}

package wallet

import (
	"context"
	"fmt"
	"strings"

	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// parseQuantity converts text in the unit of kind, which is normalized. An amount may have a decimal comma or grouped digits.
func parseQuantity(manifest *proof.Manifest, kind, text string) (uint64, error) {
	info := manifest.GetKind(kind)
	if info == nil {
		quantity, err := receipt.ParseQuantity(text)
		if err != nil && kind != "" && !strings.Contains(kind, "/") {
			err = fmt.Errorf("%w; %.64q is not a registered kind, so its quantity is a mass", err, strings.ToUpper(kind))
		}
		return quantity, wrapValueError(err)
	}
	number, err := spreadsheet.NormalizeAmount(info.TrimCode(text), int(info.Decimals))
	if err != nil {
		return 0, newValueError(fmt.Errorf("amount of %s: %w", kind, err))
	}
	quantity, err := info.ParseAmount(number)
	return quantity, wrapValueError(err)
}

// getManifestForQuantity refreshes the manifest if quantity is not a mass, and kind may have been registered since.
func (w *Wallet) getManifestForQuantity(ctx context.Context, kind, quantity string) *proof.Manifest {
	manifest := w.Client.Manifest()
	if manifest.FindKind(kind) == nil && proof.IsKindCode(strings.ToUpper(strings.TrimSpace(kind))) {
		if _, err := receipt.ParseQuantity(quantity); err != nil {
			return w.Client.RefreshManifest(ctx)
		}
	}
	return manifest
}

// checkQuantityOfAnyKind returns an error unless text is a mass, or an amount of a registered kind.
func checkQuantityOfAnyKind(manifest *proof.Manifest, text string) error {
	_, err := parseQuantity(nil, "", text)
	for index := 0; err != nil && manifest != nil && index < len(manifest.Kinds); index++ {
		if _, amountError := parseQuantity(manifest, manifest.Kinds[index].Code, text); amountError == nil || spreadsheet.IsNumber(text) {
			return nil
		}
	}
	return err
}

func wrapValueError(err error) error {
	if err == nil {
		return nil
	}
	return newValueError(err)
}

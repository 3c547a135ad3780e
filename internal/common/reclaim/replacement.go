// Package reclaim defines what the retirement command and the ledgers exchange: the
// queries that find stranded receipts, the request that reclaims them, and their replacements.
package reclaim

import (
	"crypto/sha256"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const newIDTag = "Trcl"

// DeriveState returns the receipt by which issuer replaces its share of a stranded state. The
// request's signature keeps other ledgers from predicting the ID and occupying it first.
func DeriveState(stranded *receipt.State, digest receipt.Digest, issuer label.LedgerID, signature *receipt.Signature) receipt.State {
	hash := sha256.Sum256(slices.Concat([]byte(newIDTag), digest[:], []byte{byte(issuer)}, signature[:]))
	return receipt.State{
		ID: receipt.ID(hash[:]).ReplaceHome(issuer), Origin: receipt.Origin(digest[:]), Kind: stranded.Kind, Owner: stranded.Owner, Controller: issuer,
		Backing: receipt.Backing{{Issuer: issuer, Quantity: GetShare(stranded, issuer)}}, Terms: stranded.Terms,
	}
}

// GetShare returns the quantity of state that issuer backs.
func GetShare(state *receipt.State, issuer label.LedgerID) uint64 {
	for _, share := range state.Backing {
		if share.Issuer == issuer {
			return share.Quantity
		}
	}
	return 0
}

package health

import (
	"context"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/buildinfo"
	"github.com/tevora-clearing/tessera/label"
)

// Report is the health of some ledgers, and of the client that asked them.
type Report struct {
	Ledgers           []Ledger  `json:"ledgers"`
	BinaryVersion     string    `json:"binary_version"`
	ManifestVersion   uint64    `json:"manifest_version"`
	CertificateExpiry time.Time `json:"certificate_expiry"`
	// Retired holds the ledgers that Collect omits by default.
	Retired label.Set `json:"retired,omitzero"`
}

// NewReport returns the Report of ledgers, which Collect got through connection, and marks the faulty ones.
func NewReport(ctx context.Context, connection *client.Client, ledgers []Ledger) Report {
	ctx, _ = client.WithFailFast(ctx)
	faulty := connection.ListFaultyLedgers(ctx)
	for index := range ledgers {
		ledgers[index].Faulty = faulty.Contains(ledgers[index].Ledger)
	}
	return Report{
		Ledgers: ledgers, BinaryVersion: buildinfo.GetVersion(), Retired: connection.Keyring().RetiredLedgers(),
		ManifestVersion: connection.Manifest().Version, CertificateExpiry: connection.CertificateExpiry(),
	}
}

package identity

import (
	"fmt"

	"github.com/tevora-clearing/tessera/receipt"
)

// VerifyAuditor returns an error unless the DER certificate is valid now and gives key the auditor role.
func (r *Replica) VerifyAuditor(encoded []byte, key receipt.PublicKey) error {
	client, err := VerifyEncodedClient(r.Keyring.Manifest(), encoded)
	if err != nil {
		return err
	}
	if client.Role != RoleAuditor || client.PublicKey != key {
		return fmt.Errorf("%w: certificate %q has role %s and key %s, expected %s and %s",
			ErrUnauthenticated, client.Name, client.Role, client.PublicKey, RoleAuditor, key)
	}
	return nil
}

package client

import (
	"encoding/json"
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// issuerProofs is the part of a trade's proof that shows that no retirement can refuse the order. For each issuer
// other than the destination, it has the Registered event, or the reason for which Saved does not need one.
type issuerProofs struct {
	Registrations []encodedEventProof `json:"registrations,omitempty"`
	Retirements   [][]byte            `json:"retirements,omitempty"`
	// Accusations holds evidence files.
	Accusations []json.RawMessage `json:"accusations,omitempty"`
}

// listRequiredIssuers returns the ledgers whose Registered events a proof of r needs. The header of an earlier release names none.
func (r *Request) listRequiredIssuers() label.Set {
	if r.Kind != message.RequestOrder || r.HasFastMode() {
		return label.Set{}
	}
	return r.Order.Header.Issuers.Subtract(label.NewSet(r.Order.Header.Destination))
}

func (c *Client) collectIssuerProofs(request *Request, outcome *Outcome) (issuerProofs, error) {
	proofs, missing := issuerProofs{Registrations: c.encodeRegistrations(outcome)}, request.listRequiredIssuers()
	for index := range outcome.registrations {
		missing.Remove(outcome.registrations[index].certified.Header.Ledger)
	}
	for issuer := range missing.All() {
		if retirement := c.keyring.GetRetirement(issuer); retirement != nil {
			proofs.Retirements = append(proofs.Retirements, retirement)
		} else if accusation := c.faults.getAccusation(issuer); accusation != nil {
			proofs.Accusations = append(proofs.Accusations, proof.EncodeEvidenceFile(accusation))
		} else {
			return proofs, fmt.Errorf("%w: the outcome of order %v lacks the certificate of issuer %d; get the outcome again", ErrUnavailable, request.ID, issuer)
		}
	}
	return proofs, nil
}

// verifyIssuers returns the issuers of outputs, other than the destination, of which p has no Registered event.
func (p *issuerProofs) verifyIssuers(manifest *proof.Manifest, request *Request, outputs []receipt.State) (uncertified label.Set, _ error) {
	keyring, header := proof.NewKeyring(manifest, nil), &request.Order.Header
	for index := range outputs {
		uncertified = uncertified.Union(outputs[index].Backing.Issuers())
	}
	uncertified.Remove(header.Destination)
	for index := range p.Registrations {
		registration, err := p.Registrations[index].parseVerifiedEvent(keyring)
		if err == nil {
			err = registration.checkRegistration(request.ID, header.Destination, header.Issuers, outputs)
		}
		if err != nil {
			return uncertified, fmt.Errorf("registrations[%d]: %w", index, err)
		}
		uncertified.Remove(registration.certified.Header.Ledger)
	}
	excluded, err := p.verifyExclusions(keyring)
	if missing := request.listRequiredIssuers().Intersect(uncertified).Subtract(excluded); err == nil && !missing.IsEmpty() {
		err = fmt.Errorf("the proof lacks the certificate of issuer %d, so order %v may not be SAVED", missing.First(), request.ID)
	}
	return uncertified, err
}

// verifyExclusions returns the ledgers that p proves to be faulty or retired.
func (p *issuerProofs) verifyExclusions(keyring *proof.Keyring) (faulty label.Set, _ error) {
	for index, retirement := range p.Retirements {
		if err := keyring.AddRetirement(retirement); err != nil {
			return faulty, fmt.Errorf("retirements[%d]: %w", index, err)
		}
	}
	for index, file := range p.Accusations {
		accusation, err := proof.ParseEvidenceFile(file)
		if err == nil {
			_, err = accusation.VerifyAndDescribe(keyring)
		}
		if err != nil {
			return faulty, fmt.Errorf("accusations[%d]: %w", index, err)
		}
		faulty.Add(accusation.Accused())
	}
	return faulty.Union(keyring.RetiredLedgers()), nil
}

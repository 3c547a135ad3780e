package main

import (
	"net/http"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

var (
	outcomeCodes = map[clientInterface]map[client.Status]int{
		viaCLI:     {client.Saved: 0, client.Refused: 3, client.Pending: 4},
		viaGateway: {client.Saved: http.StatusOK, client.Refused: http.StatusConflict, client.Pending: http.StatusAccepted},
	}
	// rejectionCodes blame the request or report an internal error. No fault explains them.
	rejectionCodes = map[clientInterface][]int{
		viaCLI: {2},
		viaGateway: {
			http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound,
			http.StatusUnprocessableEntity, http.StatusInternalServerError,
		},
	}
)

// checkCode checks the exit code or the HTTP status, and the class of an error.
func (c *checker) checkCode(recorded *call) {
	if recorded.Kind == callKeyReuse {
		c.require(recorded.Code == 0 || recorded.Code == http.StatusUnprocessableEntity, ruleIdempotency, recorded,
			"key %s with another body has status %d, expected 422", recorded.IdempotencyKey, recorded.Code)
		return
	}
	if recorded.Error != "" {
		// A dishonest ledger can certify a receipt without its own taint, and the client must refuse that proof.
		isRefusedProof := recorded.Kind == callProof && c.dishonest.Contains(recorded.Ledger) && !recorded.IsMalformed
		c.require((!recorded.IsInvalidAnswer || isRefusedProof) && !slices.Contains(rejectionCodes[recorded.Interface], recorded.Code), ruleInterface, recorded,
			"a valid call failed with code %d: %s", recorded.Code, recorded.Error)
		return
	}
	expected := outcomeCodes[recorded.Interface][client.Saved]
	if recorded.hasOutcome() || recorded.Kind == callPayment {
		expected = outcomeCodes[recorded.Interface][recorded.Status]
	} else if recorded.Interface == viaCLI && recorded.Kind != callFind && recorded.Kind != callRead &&
		(!recorded.Unavailable.IsEmpty() || slices.ContainsFunc(recorded.Balances, balance.hasDifference)) {
		expected = 1
	}
	c.require(recorded.Code == expected, ruleInterface, recorded, "code is %d, expected %d", recorded.Code, expected)
}

// resolveIdempotencyKeys requires one order per key, and gives its ID to the attempts that got no answer.
func (c *checker) resolveIdempotencyKeys(calls []call) {
	orderIDs := map[string]receipt.OrderID{}
	for index := range calls {
		if recorded := &calls[index]; recorded.IdempotencyKey != "" && recorded.OrderID != (receipt.OrderID{}) {
			previous, isKnown := orderIDs[recorded.IdempotencyKey]
			c.require(!isKnown || previous == recorded.OrderID, ruleIdempotency, recorded,
				"key %s has the orders %v and %v", recorded.IdempotencyKey, previous, recorded.OrderID)
			orderIDs[recorded.IdempotencyKey] = recorded.OrderID
		}
	}
	for index := range calls {
		if recorded := &calls[index]; recorded.Kind == callSubmit && recorded.OrderID == (receipt.OrderID{}) {
			recorded.OrderID = orderIDs[recorded.IdempotencyKey]
		}
	}
}

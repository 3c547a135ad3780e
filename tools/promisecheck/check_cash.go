package main

import (
	"cmp"
	"strings"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

// checkCash requires that each owner ends with its deposits and the saved payments, and that all cash has one permitted issuer.
// It knows only the amounts that the callers asked for, and not the receipts that the SDK selected.
func (c *checker) checkCash(calls []call) {
	statuses := map[receipt.OrderID]client.Status{}
	var balances [cashOwnerCount]int64
	hasSavedPayment := false
	for index := range calls {
		recorded := &calls[index]
		if recorded.Kind != callPayment {
			continue
		}
		cash := recorded.Cash
		cash.OrderID, cash.Status = cmp.Or(cash.OrderID, recorded.OrderID), recorded.getPaymentStatus()
		earlier, isDecided := statuses[cash.OrderID]
		switch {
		case recorded.lacksFunds():
		case cash.Status == client.Pending:
			c.require(!recorded.IsFinal || recorded.IsPruned && isDecided, ruleProgress, recorded, "payment %v is still PENDING", cash.OrderID)
		case isDecided:
			c.require(cash.Status == earlier, ruleFinalOutcome, recorded, "payment %v is %v, but was %v", cash.OrderID, cash.Status, earlier)
		default:
			statuses[cash.OrderID] = cash.Status
			if cash.IsForbidden {
				c.require(cash.Status == client.Refused, ruleCashIssuer, recorded, "request %v is saved, but gives cash a wrong issuer or several", cash.OrderID)
			}
			if cash.Status == client.Saved {
				applyPayments(&balances, cash.Payments)
				hasSavedPayment = hasSavedPayment || len(cash.Payments) > 0 && cash.Payments[0].From >= 0
			}
		}
	}
	for index := range calls {
		if recorded := &calls[index]; recorded.Kind == callCashHoldings {
			c.require(hasSavedPayment, ruleProgress, recorded, "no payment was saved")
			c.checkCashHoldings(recorded, balances[recorded.Cash.OwnerIndex])
		}
	}
}

// getPaymentStatus takes the field that the SDK or the gateway has set.
func (c *call) getPaymentStatus() client.Status { return cmp.Or(c.Cash.Status, c.Status) }

// lacksFunds reports that a gateway has signed no order for a payment, because the payer did not have the amount.
func (c *call) lacksFunds() bool {
	return c.Kind == callPayment && strings.HasPrefix(c.Error, "precondition_failed:")
}

func applyPayments(balances *[cashOwnerCount]int64, payments []cashPayment) {
	for _, payment := range payments {
		if payment.From >= 0 {
			balances[payment.From] -= int64(payment.Quantity)
		}
		balances[payment.To] += int64(payment.Quantity)
	}
}

func (c *checker) checkCashHoldings(recorded *call, finalBalance int64) {
	var sum int64
	for _, state := range recorded.Cash.States {
		sum += int64(state.Backing.Total())
		c.require(state.Kind == cashKind && len(state.Backing) == 1 && state.Backing[0].Issuer < cashIssuerCount, ruleCashIssuer, recorded,
			"receipt %v is %s of the issuers %v", state.ID, state.Kind, state.Backing.Issuers())
	}
	if recorded.IsFinal {
		c.require(sum == finalBalance, rulePayment, recorded, "owner %d has %d cents, expected %d", recorded.Cash.OwnerIndex, sum, finalBalance)
	}
}

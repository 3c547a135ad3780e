package client

import "github.com/tevora-clearing/tessera/label"

type ledgerResponse[T any] struct {
	ledger label.LedgerID
	value  T
	err    error
}

func callAllLedgers[T any](c *Client, call func(label.LedgerID) (T, error)) <-chan ledgerResponse[T] {
	return callLedgers(c.keyring.RemainingLedgers(), call)
}

// callLedgers runs call for each of ledgers concurrently. The capacity of the
// result is the number of responses.
func callLedgers[T any](ledgers label.Set, call func(label.LedgerID) (T, error)) <-chan ledgerResponse[T] {
	responses := make(chan ledgerResponse[T], ledgers.Len())
	for ledger := range ledgers.All() {
		go func() {
			value, err := call(ledger)
			responses <- ledgerResponse[T]{ledger, value, err}
		}()
	}
	return responses
}

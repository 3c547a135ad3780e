package api

// QueryRegistration takes an encoded receipt.State. It returns, as JSON, whether that
// state rests in the ledger's registry of the metal that it has issued.
const QueryRegistration = "registration"

// QueryInputs takes an order ID, followed by up to MaxQueriedInputs encoded states that the order consumes
// and that have the ledger's backing. It returns an InputsStatus as JSON.
const QueryInputs = "inputs"

// MaxQueriedInputs keeps a QueryInputs within the size of a query.
const MaxQueriedInputs = 16

// InputsStatus is what an issuer knows of an order and some of its inputs.
type InputsStatus string

// The values of InputsStatus.
const (
	// InputsTaken means that the order has reserved inputs at the issuer, or has taken effect there.
	InputsTaken InputsStatus = "taken"
	// InputsResting means that it has not, and that each state rests in the registry.
	InputsResting InputsStatus = "resting"
	// InputsSpent means that it has not, and that one of the states does not rest there.
	InputsSpent InputsStatus = "spent"
)

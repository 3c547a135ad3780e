package api

// QueryRegistration takes an encoded receipt.State. It returns, as JSON, whether that
// state rests in the ledger's registry of the metal that it has issued.
const QueryRegistration = "registration"

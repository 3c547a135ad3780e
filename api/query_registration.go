package api

// QueryRegistration takes a 32-byte state digest. It returns, as JSON, whether that
// state is unconsumed in the ledger's registry of the metal that it has issued.
const QueryRegistration = "registration"

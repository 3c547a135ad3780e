package api

// QueryRegistration takes a 32-byte state digest. It returns, as JSON, whether that
// state is unconsumed in the ledger's registry of the metal that it has issued.
const QueryRegistration = "registration"

// QueryRegistrations is QueryRegistration for up to MaxRegistrationDigests concatenated
// digests. It returns one byte for each: 1 if the state is registered, and otherwise 0.
const QueryRegistrations = "registrations"

// MaxRegistrationDigests bounds the body of QueryRegistrations.
const MaxRegistrationDigests = 2048

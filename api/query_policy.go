package api

// QueryPolicy takes no body and returns the ledger's message.Policy as JSON, to any client.
const QueryPolicy = "policy"

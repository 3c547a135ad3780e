package api

// QueryIssuance takes a warrant number as plain bytes. It returns the concatenated
// message.Warrant digests of the whole block that issued it, or nothing if the
// archive lacks that block. Only the ledger's operator and auditors may ask.
const QueryIssuance = "issuance"

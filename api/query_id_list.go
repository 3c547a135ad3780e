package api

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// QueryIDList takes an IDListQuery and returns an IDListResult, or NOT_FOUND if the replica does not have that list.
const QueryIDList = "id_list"

// MaxIDListQueryIDs bounds IDListQuery.ReceiptIDs.
const MaxIDListQueryIDs = 16

// IDListQuery selects pages of the ID list that the replica of Issuer with the same index has signed.
type IDListQuery struct {
	Issuer     label.LedgerID `json:"issuer"`
	ReceiptIDs []receipt.ID   `json:"receipt_ids"`
}

// IDListResult has one page for each ID of the query, and the key epochs of the issuer.
type IDListResult struct {
	Pages      [][]byte `json:"pages"`
	EpochChain []byte   `json:"epoch_chain,omitempty"`
}

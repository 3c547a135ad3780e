package query

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/message"
)

// role is what a client must prove to run a query.
type role uint8

const (
	// roleOperator needs the certificate of this ledger's operator or of an auditor.
	roleOperator role = iota
	// roleOwner also accepts a signed api.OwnerAccess in the body.
	roleOwner
	// roleAny accepts every certificate of the network.
	roleAny
)

// cost is the set of resources that a query uses, which decides when and where it runs.
type cost uint8

const (
	// costState delays the handler until the replica has committed its last vote before the query.
	costState cost = 1 << iota
	// costTables runs the handler between two blocks, and delays the response until the state that it
	// has read is committed. Without it, the handler must not read the tables.
	costTables
	// costArchive builds the response on a background thread, within the limits on archive queries.
	costArchive
	// costScan reads many records on the event loop.
	costScan
	// costSearch, with costArchive, proves statements from any number of blocks, which can take seconds.
	costSearch
	// costReplay, with costArchive, replays any number of blocks, in memory of its own.
	costReplay
	costLimit

	costNone cost = 0
)

// isBulk reports whether the work may be large, and so yields to that of other queries.
func (c cost) isBulk() bool { return c&(costArchive|costScan) != 0 }

// handler runs on the event loop. It validates a query and captures what the response needs.
type handler func(*Service, request) (response, error)

type definition struct {
	role   role
	cost   cost
	handle handler
}

// definitions has every api.Query kind.
var definitions = map[string]definition{
	api.QueryStatus:           {roleAny, costNone, (*Service).handleStatus},
	api.QueryKeys:             {roleAny, costNone, decodeJSON((*Service).handleKeys)},
	api.QueryHeight:           {roleAny, costState, (*Service).handleHeight},
	api.QueryPolicy:           {roleAny, costState | costTables, (*Service).handlePolicy},
	api.QueryRegistration:     {roleAny, costState | costTables, (*Service).handleRegistration},
	api.QueryInputs:           {roleAny, costState | costTables, (*Service).handleInputs},
	api.QueryIDList:           {roleAny, costArchive, decodeJSON((*Service).handleIDList)},
	api.QueryRegistryGaps:     {roleAny, costState | costTables, decodeJSON((*Service).handleRegistryGaps)},
	api.QueryRequest:          {roleAny, costState | costArchive, (*Service).handleRequest},
	api.QueryPartialOrder:     {roleAny, costState | costArchive, (*Service).handlePartialOrder},
	api.QueryExport:           {roleAny, costState | costArchive, (*Service).handleExport},
	api.QueryReferences:       {roleAny, costState | costArchive, decodeJSON((*Service).handleReferences)},
	api.QuerySuspects:         {roleAny, costState | costTables, (*Service).handleSuspects},
	api.QueryHistory:          {roleAny, costState | costTables | costArchive, decodeJSON((*Service).handleHistory)},
	api.QueryRetiredSteps:     {roleAny, costArchive, decodeJSON((*Service).handleRetiredSteps)},
	api.QueryHoldings:         {roleOwner, costState | costTables | costScan, decodeJSON((*Service).handleHoldings)},
	api.QueryFeed:             {roleOwner, costState | costArchive, decodeJSON((*Service).handleFeed)},
	api.QueryCut:              {roleAny, costState | costTables | costArchive, decodeJSON((*Service).handleCut)},
	api.QueryCheckpoint:       {roleAny, costArchive, decodeJSON((*Service).handleCheckpoint)},
	api.QuerySettled:          {roleAny, costState | costArchive, decodeJSON((*Service).handleSettled)},
	api.QueryPastHoldings:     {roleOwner, costState | costArchive | costReplay, decodeJSON((*Service).handlePastHoldings)},
	api.QueryStock:            {roleOperator, costState | costArchive | costReplay, decodeJSON((*Service).handleStock)},
	api.QueryActivity:         {roleAny, costState | costArchive, (*Service).handleActivity},
	api.QueryBacklog:          {roleOperator, costState | costTables | costScan, (*Service).handleBacklog},
	api.QueryWarrantMigration: {roleOperator, costState | costTables, (*Service).handleWarrantMigration},
	api.QueryNonASCIIWarrants: {roleOperator, costState | costTables | costScan, decodeJSON((*Service).handleNonASCIIWarrants)},
	api.QueryIssuance:         {roleOperator, costState | costTables | costArchive, (*Service).handleIssuance},

	auditquery.QueryFaults:       {roleAny, costNone, (*Service).handleFaults},
	auditquery.QueryFault:        {roleAny, costState | costTables, decodeJSON((*Service).handleFault)},
	auditquery.QueryTotals:       {roleOperator, costState | costTables, (*Service).handleTotals},
	auditquery.QueryReceipts:     {roleOperator, costState | costTables | costScan, decodeJSON((*Service).handleReceiptScan)},
	auditquery.QueryDecisions:    {roleOperator, costArchive, decodeJSON((*Service).handleDecisions)},
	auditquery.QuerySettlements:  {roleOperator, costArchive, decodeJSON((*Service).handleSettlements)},
	auditquery.QueryAnswer:       {roleOperator, costArchive | costSearch, decodeJSON((*Service).handleAnswer)},
	auditquery.QueryMovePage:     {roleOperator, costArchive | costSearch, decodeJSON((*Service).handleMovePage)},
	auditquery.QueryWitness:      {roleOperator, costArchive, decodeJSON((*Service).handleWitness)},
	auditquery.QueryEpochChain:   {roleOperator, costNone, decodeJSON((*Service).handleEpochChain)},
	auditquery.QueryObservations: {roleOperator, costArchive, decodeJSON((*Service).handleObservations)},
	auditquery.QueryHeightBefore: {roleOperator, costArchive, decodeJSON((*Service).handleHeightBefore)},
	auditquery.QueryEvents:       {roleOperator, costArchive, decodeJSON((*Service).handleEvents)},

	// It is no bulk work, so that an auditor's archive reads and scans do not delay its feed.
	auditquery.QueryRecentObservations: {roleOperator, costNone, decodeJSON((*Service).handleRecentObservations)},

	reclaim.QueryProgress:   {roleOperator, costState | costTables | costScan, decodeJSON((*Service).handleRetirementProgress)},
	reclaim.QueryStranded:   {roleOperator, costState | costTables | costScan, decodeJSON((*Service).handleStranded)},
	reclaim.QueryUnresolved: {roleOperator, costState | costTables | costScan, decodeJSON((*Service).handleUnresolved)},
	reclaim.QueryUnlocated:  {roleOperator, costState | costTables | costScan, decodeJSON((*Service).handleUnlocated)},
}

// getMaxBodyBytes bounds the time in which the event loop decodes a query of kind.
func getMaxBodyBytes(kind string) int {
	switch {
	case definitions[kind].role == roleOperator:
		return message.MaxPayloadSize
	case kind == api.QueryActivity:
		return 512 << 10
	default:
		return 64 << 10
	}
}

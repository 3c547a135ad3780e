package replica

import "github.com/tevora-clearing/tessera/api"

func init() {
	registerStateQuery(api.QueryPolicy, func(r *Replica, q query) { r.respondWithJSON(q, r.ledger.Policy()) })
}

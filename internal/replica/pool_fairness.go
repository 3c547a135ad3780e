package replica

// lightClientBytes is the most that a certificate may have pending for its
// requests to overtake a backlog.
const lightClientBytes = 256 << 10

// listCandidates returns the requests for the next block, in order. With a
// backlog, those of light clients come first, in up to half of the block, so
// that a client over the sustainable rate delays only itself.
func (p *requestPool) listCandidates() []*pooledRequest {
	if len(p.queue) <= maxBlockRequests {
		return p.queue
	}
	// The oldest request stays first, so that it fits whatever its weight.
	light, lightWeight := []*pooledRequest{p.queue[0]}, 0
	var others []*pooledRequest
	for _, request := range p.queue[1:] {
		account := request.session.account
		if account != nil && account.pendingBytes <= lightClientBytes && len(light) < maxBlockRequests/2 && lightWeight < maxBlockRequestWeight/2 {
			light, lightWeight = append(light, request), lightWeight+weighRequest(&request.PreparedRequest)
		} else if len(others) < maxBlockRequests {
			others = append(others, request)
		}
	}
	return append(light, others...)[:maxBlockRequests]
}

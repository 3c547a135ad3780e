package consensus

import "github.com/tevora-clearing/tessera/proof"

const (
	// These limit a fetch response, unless its first block is larger.
	maxFetchBytes  = 4 << 20
	maxFetchBlocks = 128
	// maxServedBytes limits the fetch responses to one peer in one status
	// interval. Past it, requests are ignored.
	maxServedBytes = 512 << 20
	// blockReadCost is charged to maxServedBytes for each block besides its size.
	blockReadCost = 8 << 10
	// archiveReadCost is charged for a compacted header, whose whole frame is decoded.
	archiveReadCost = maxFetchBytes
)

// servingState tracks the answers to one peer's FetchRequests.
type servingState struct {
	servedBytes int // since the last periodic status
	isReading   bool
	// next is the latest request that arrived during the read.
	next *FetchRequest
}

// handleFetchRequest reads the log on another thread, so that a peer that catches up delays no vote.
func (c *Core) handleFetchRequest(from uint8, request *FetchRequest) {
	serving := &c.peers[from].serving
	firstHeight, _ := c.log.FirstHeight()
	switch {
	case serving.servedBytes > maxServedBytes:
	case serving.isReading:
		serving.next = request
	case request.Height < firstHeight:
		c.sendMessage(from, &FetchResponse{Pruned: true})
	case request.Height > c.CommittedHeight():
		c.sendBlocks(from, request, nil, 0)
	default:
		serving.isReading = true
		var blocks []FetchedBlock
		var parent *proof.CertifiedHeader
		size, lastHeight := 0, c.CommittedHeight()
		c.application.RunInBackground(func() {
			blocks, size = readBlocks(c.log, request, lastHeight)
			if len(blocks) == 0 && request.Height > firstHeight {
				parent, size = readCertifiedHeader(c.log, request.Height-1), archiveReadCost
			}
		}, func() {
			if parent != nil {
				// The requester will install a snapshot, so only this header can show it a fork.
				c.sendMessage(from, &Commit{*parent})
			}
			c.sendBlocks(from, request, blocks, size)
			next := serving.next
			serving.isReading, serving.next = false, nil
			if next != nil {
				c.handleFetchRequest(from, next)
			}
		})
	}
}

// sendBlocks sends the committed blocks for request, which have size bytes. It adds the locked blocks
// that follow them: the only honest replicas that have a certified block may not have seen its certificate.
func (c *Core) sendBlocks(to uint8, request *FetchRequest, blocks []FetchedBlock, size int) {
	var lock *Lock
	for _, block := range c.lockedBlocks {
		if block.Height == request.Height+uint64(len(blocks)) && request.fitsResponse(blocks, size, block) {
			blocks, size, lock = append(blocks, FetchedBlock{Block: block}), size+len(block.Encoded()), c.lock
		}
	}
	c.peers[to].serving.servedBytes += size + len(blocks)*blockReadCost
	// A damaged block is reported as pruned too, because in both cases the requester must get it
	// from another peer or install a snapshot.
	c.sendMessage(to, &FetchResponse{Blocks: blocks, Lock: lock, Pruned: len(blocks) == 0 && request.Height <= c.CommittedHeight()})
}

func (f *FetchRequest) fitsResponse(blocks []FetchedBlock, size int, added *Block) bool {
	maxCount, maxBytes := maxFetchBlocks, maxFetchBytes
	if f.Count > 0 {
		maxCount, maxBytes = min(int(f.Count), maxCount), 2*maxBytes
	}
	return len(blocks) == 0 || (len(blocks) < maxCount && size+len(added.Encoded()) <= maxBytes)
}

// readBlocks returns the committed blocks of one response, up to the first unreadable one. It is safe on any thread.
func readBlocks(log Log, request *FetchRequest, lastHeight uint64) (blocks []FetchedBlock, size int) {
	for height := request.Height; height <= lastHeight && (request.Count == 0 || len(blocks) < int(request.Count)); height++ {
		fetched, found := readCommittedBlock(log, height)
		if !found || !request.fitsResponse(blocks, size, fetched.Block) {
			break
		}
		blocks, size = append(blocks, fetched), size+len(fetched.Block.Encoded())
	}
	return blocks, size
}

func readCommittedBlock(log Log, height uint64) (fetched FetchedBlock, found bool) {
	encodedBlock, _, err := log.ReadBlock(height)
	if err != nil {
		return fetched, false
	}
	block, err := ParseBlock(encodedBlock)
	certified := readCertifiedHeader(log, height)
	return FetchedBlock{Certified: certified, Block: block}, err == nil && certified != nil
}

// readCertifiedHeader returns nil if the header is unreadable.
func readCertifiedHeader(log Log, height uint64) *proof.CertifiedHeader {
	encoded, _, err := log.ReadCommit(height)
	if err != nil {
		return nil
	}
	certified, err := proof.ParseCertifiedHeader(encoded)
	if err != nil {
		return nil
	}
	return &certified
}

package table

const (
	bloomKeysPerWord    = 3
	bloomFirstLayerBits = 10 // log2 of the first layer's word count
	bloomGrowthBits     = 2
	// maxBloomLayers bounds a filter to 171 MiB and 67 million keys. Beyond
	// that, more lookups of absent keys reach the overflow.
	maxBloomLayers = 8
)

// bloomFilter is a blocked Bloom filter that grows by adding layers, because
// rebuilding it would read every spilled key from disk.
type bloomFilter struct {
	layers            [][]uint64
	remainingCapacity int // of the last layer
}

func getBloomMask(keyHash uint64) uint64 {
	return 1<<(keyHash>>58) | 1<<(keyHash>>52&63) | 1<<(keyHash>>46&63) |
		1<<(keyHash>>40&63) | 1<<(keyHash>>34&63) | 1<<(keyHash>>28&63)
}

func (f *bloomFilter) addHash(keyHash uint64) {
	if f.remainingCapacity <= 0 && len(f.layers) < maxBloomLayers {
		wordCount := 1 << (bloomFirstLayerBits + bloomGrowthBits*len(f.layers))
		f.layers = append(f.layers, make([]uint64, wordCount))
		f.remainingCapacity = wordCount * bloomKeysPerWord
	}
	layer := f.layers[len(f.layers)-1]
	layer[keyHash&uint64(len(layer)-1)] |= getBloomMask(keyHash)
	f.remainingCapacity--
}

func (f *bloomFilter) mayContain(keyHash uint64) bool {
	mask := getBloomMask(keyHash)
	for _, layer := range f.layers {
		if layer[keyHash&uint64(len(layer)-1)]&mask == mask {
			return true
		}
	}
	return false
}

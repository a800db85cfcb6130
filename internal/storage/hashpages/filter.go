package hashpages

import "math/bits"

const (
	// filterBitsPerEntry gives one false positive in about 500 probes.
	filterBitsPerEntry = 14
	// A probe touches one block, which is a cache line, and one bit in each of its lanes.
	blockBytes = 64
	laneBytes  = 8
	laneBits   = 6
)

// filter is a split-block Bloom filter. Its bytes are also its stored form.
type filter []byte

// probe has two independent hashes of a key.
type probe struct{ block, lanes uint64 }

func newFilter(entryCount int) filter {
	return make(filter, (entryCount*filterBitsPerEntry/8/blockBytes+1)*blockBytes)
}

func newProbe(key uint64) probe {
	mix := func(value uint64) uint64 {
		high, low := bits.Mul64(value^0x2d358dccaa6c78a5, 0x9e3779b97f4a7c15)
		return high ^ low
	}
	block := mix(mix(key))
	return probe{block: block, lanes: mix(block)}
}

func (f filter) getBlock(p probe) *[blockBytes]byte {
	index, _ := bits.Mul64(p.block, uint64(len(f)/blockBytes))
	return (*[blockBytes]byte)(f[index*blockBytes:])
}

func (f filter) addProbe(p probe) {
	block := f.getBlock(p)
	for start := uint64(0); start < blockBytes; start, p.lanes = start+laneBytes, p.lanes>>laneBits {
		block[start+p.lanes/8%laneBytes] |= 1 << (p.lanes % 8)
	}
}

func (f filter) mayContain(p probe) bool {
	block := f.getBlock(p)
	for start := uint64(0); start < blockBytes; start, p.lanes = start+laneBytes, p.lanes>>laneBits {
		if block[start+p.lanes/8%laneBytes]&(1<<(p.lanes%8)) == 0 {
			return false
		}
	}
	return true
}

package transfer

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/transport/link"
)

// chainSizeDivisor selects the payloads that occupy their source's link for at least a tenth of a second.
const chainSizeDivisor = 10

// chainSources makes the gateways of a site pull a large payload from one another, so that the best of sources, the root, sends one copy.
// The chain follows the cyclic order of names from the root. All gateways before this one move to the front of sources, the nearest first.
func chainSources(sources []*link.Link, size uint32) []*link.Link {
	root := sources[0]
	if !root.JoinsLocalGateways() || uint64(size) < root.Capabilities().BytesPerSecond/chainSizeDivisor {
		return sources
	}
	comparePositions := func(a, b string) int {
		if isWrapped := a < root.Peer().Name; isWrapped != (b < root.Peer().Name) {
			return cmp.Compare(b, a)
		}
		return cmp.Compare(a, b)
	}
	var earlier, others []*link.Link
	for _, source := range sources {
		if source.JoinsLocalGateways() && comparePositions(source.Peer().Name, root.OwnName()) < 0 {
			earlier = append(earlier, source)
		} else {
			others = append(others, source)
		}
	}
	slices.SortFunc(earlier, func(a, b *link.Link) int { return comparePositions(b.Peer().Name, a.Peer().Name) })
	return append(slices.Compact(earlier), others...)
}

package uplink

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/model/wire"
)

// Rank orders relays for key by weighted rendezvous hashing: each relay is first
// for a share of all keys in proportion to its weight, and the loss of one relay
// moves only its own keys. Relays with weight 0 come last.
func Rank(key string, relays []wire.RelayAddress) []wire.RelayAddress {
	costs := make(map[string]float64, len(relays))
	for _, relay := range relays {
		hash := sha256.Sum256([]byte(key + "\x00" + relay.Name))
		uniform := (float64(binary.BigEndian.Uint64(hash[:])>>11) + 0.5) / (1 << 53)
		costs[relay.Name] = -math.Log(uniform) / max(float64(relay.Weight), 1e-30)
	}
	// All pointer types share one instantiation of the sort. One more would add about 12 KB to a robot's program.
	pointers := make([]*wire.RelayAddress, len(relays))
	for index := range relays {
		pointers[index] = &relays[index]
	}
	slices.SortFunc(pointers, func(a, b *wire.RelayAddress) int { return cmp.Compare(costs[a.Name], costs[b.Name]) })
	var ranked []wire.RelayAddress
	for _, relay := range pointers {
		ranked = append(ranked, *relay)
	}
	return ranked
}

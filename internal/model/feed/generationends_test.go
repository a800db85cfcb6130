package feed

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestEncodedBaseHasEveryGenerationEnd(t *testing.T) {
	const sender, generationCount = "s00/closures", maxGenerationEndCount + 4
	getSerial := func(generation uint64) message.Serial {
		return message.Serial{Epoch: message.Epoch(generation << 17), Sequence: generation}
	}
	var base Base
	for generation := uint64(1); generation <= generationCount; generation++ {
		base.addTombstone(message.ID{Sender: sender, Serial: getSerial(generation)}, memberset.Of(1))
		reader := codec.NewReader(base.Append(nil))
		base = ReadBase(&reader)
	}
	for generation := uint64(1); generation <= generationCount; generation++ {
		if serial := getSerial(generation); !base.IsInHistory(sender, serial) {
			t.Errorf("IsInHistory(%v) = false", serial)
		}
	}
	if last := base.FindLastPurged(sender, 1); last != getSerial(generationCount) {
		t.Errorf("FindLastPurged = %v, expected %v", last, getSerial(generationCount))
	}
}

// A voter that has restored a snapshot must have the same state as one that has applied every purge.
func TestGenerationEndsDoNotDependOnWhenTheBaseWasDecoded(t *testing.T) {
	const sender, messageCount = "s00/closures", 400
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		electionCount := 1 + seed%2*600 // With 601, the last epoch of a generation does not continue its first.
		var retained, purged []message.Serial
		for sequence := range uint64(messageCount) {
			retained = append(retained, message.Serial{Epoch: message.Epoch(sequence/4<<17 + sequence%4*electionCount + 1), Sequence: sequence + 1})
		}
		var continuous, decoded Base
		for len(retained) > 0 {
			index := random.IntN(len(retained)) >> (random.IntN(2) * 6)
			id, targets := message.ID{Sender: sender, Serial: retained[index]}, memberset.Of(0, memberset.Index(random.IntN(20)))
			retained, purged = slices.Delete(retained, index, index+1), append(purged, id.Serial)
			continuous.addTombstone(id, targets)
			decoded.addTombstone(id, targets)
			encoded := decoded.Append(nil)
			if !bytes.Equal(encoded, continuous.Append(nil)) {
				t.Fatalf("seed %d: the encodings differ after the purge of %s", seed, id)
			}
			reader := codec.NewReader(encoded)
			decoded = ReadBase(&reader)
		}
		if slices.ContainsFunc(purged, func(serial message.Serial) bool { return !continuous.IsInHistory(sender, serial) }) {
			t.Errorf("seed %d: a purged serial is not in the history", seed)
		}
	}
}

func TestEveryPurgedSerialStaysInTheHistoryOfALongGeneration(t *testing.T) {
	const sender, firstEpoch, electionCount = "s00/closures", 1<<17 + 500, 5000
	getSerial := func(election uint64) message.Serial {
		return message.Serial{Epoch: message.Epoch(firstEpoch + election), Sequence: election + 1}
	}
	var base Base
	for election := range uint64(electionCount) {
		base.addTombstone(message.ID{Sender: sender, Serial: getSerial(election)}, memberset.Of(1))
	}
	for election := range uint64(electionCount) {
		if serial := getSerial(election); !base.IsInHistory(sender, serial) {
			t.Fatalf("IsInHistory(%v) = false", serial)
		}
	}
	if count := len(base.ListTombstones(sender)); count != 6 {
		t.Errorf("the base has %d tombstones, expected one for each of the 6 blocks of epochs", count)
	}
}

package feed

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestEncodedBaseHasTheLatestGenerationEnds(t *testing.T) {
	const sender, generationCount, droppedCount = "s00/closures", maxGenerationEndCount + 4, 3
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
		if serial := getSerial(generation); base.IsInHistory(sender, serial) != (generation > droppedCount) {
			t.Errorf("IsInHistory(%v) = %t", serial, generation <= droppedCount)
		}
	}
	if last := base.FindLastPurged(sender, 1); last != getSerial(generationCount) {
		t.Errorf("FindLastPurged = %v, expected %v", last, getSerial(generationCount))
	}
}

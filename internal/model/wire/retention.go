package wire

import (
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxRetentionMilliseconds keeps sums with a clock from overflowing.
const maxRetentionMilliseconds = 1 << 42

// Retentions bounds, for each sender, the remaining retention of the safety messages in a Records or a SafetySummary.
// That of an omitted sender is unknown.
type Retentions map[message.Sender]time.Duration

// appendTo appends the optional last field of a message.
func (r Retentions) appendTo(buffer []byte) []byte {
	if len(r) == 0 {
		return buffer
	}
	buffer = codec.AppendUint(buffer, len(r))
	for _, sender := range slices.Sorted(maps.Keys(r)) {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, sender), uint64((r[sender]+time.Millisecond-1)/time.Millisecond))
	}
	return buffer
}

func readRetentions(reader *codec.Reader) Retentions {
	if reader.Len() == 0 {
		return nil
	}
	retentions := Retentions{}
	for range reader.Count() {
		sender := message.ReadSender(reader)
		retentions[sender] = time.Duration(reader.Bounded(maxRetentionMilliseconds)) * time.Millisecond
	}
	if len(retentions) == 0 {
		reader.Fail("the list of retentions is empty")
	}
	return retentions
}

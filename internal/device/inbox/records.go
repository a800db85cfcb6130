package inbox

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

// Kinds of the records in the inbox's log, besides payload.ExtentKind.
const (
	// kindMessage is a wire.Offer without its type byte, Plain or with its payload in extents.
	kindMessage = payload.ExtentKind + 1 + iota
	// kindGap is a resolved wire.Gap without its type byte.
	kindGap
	// kindCheckpoint is a checkpoint. The last one replaces all others.
	kindCheckpoint
	// kindRefetch is a wire.Offer without its type byte and payload, of a committed message that is still to be fetched.
	kindRefetch
	// kindUpdate is the CRC-32 of a kindCheckpoint, then a checkpoint of the senders that differ from it. The last one replaces all others.
	kindUpdate
	// kindMissed is a sequence of claims, one for each range in missedRanges.
	kindMissed
	_ // The kind of a relay's payload proofs.
	// kindSubscription is markerUnsubscribed or markerSubscribed. The last one replaces all others.
	kindSubscription
	// kindAdoption is empty. The entries that precede it are inherited.
	kindAdoption
	// kindBypassed is a sequence of senders, each with its ranges in bypassedRanges.
	kindBypassed
	// kindClosedZones has the names in closedZones, separated by commas. The last one replaces all others.
	kindClosedZones
	// kindRunUpdate is a kindUpdate in which senderCheckpoint.baseRunsEnd precedes each element.
	kindRunUpdate
	// kindCompleteUpdate is a kindRunUpdate that omits no sender, so it needs its kindCheckpoint only for the earlier runs.
	kindCompleteUpdate
	// kindStart has the flags and the incarnation of a startState. The last one replaces all others.
	kindStart
	// kindPadding separates the two copies of a kindCheckpoint. Its body has no meaning.
	kindPadding
)

// checkpoint holds the application's commit, and all that remains of deleted entries.
type checkpoint struct {
	senders []senderCheckpoint
	state   []byte
}

type senderCheckpoint struct {
	sender                       message.Sender
	committed, deleted, released message.Serial
	// runs end at or before deleted. Later ones follow from the stored entries.
	runs []receipt.Claim
	// baseRunsEnd is the serial through which the runs of the kindCheckpoint precede runs. It is zero except in a kindRunUpdate or kindCompleteUpdate.
	baseRunsEnd message.Serial
}

// appendTo appends one element. The encoding of a checkpoint is the number of elements, the elements and the state.
func (c *senderCheckpoint) appendTo(buffer []byte) []byte {
	buffer = c.released.Append(c.deleted.Append(c.committed.Append(codec.AppendBytes(buffer, c.sender))))
	buffer = codec.AppendUint(buffer, len(c.runs))
	for _, run := range c.runs {
		run.Sender = ""
		buffer = run.Append(buffer)
	}
	return buffer
}

func parseCheckpoint(body []byte) (checkpoint, error) { return parseCommit(kindCheckpoint, body) }

// parseCommit parses the checkpoint in a record of kind.
func parseCommit(kind byte, body []byte) (parsed checkpoint, err error) {
	reader := codec.NewReader(body)
	for count := reader.Bounded(maxSenderCount); count > 0 && reader.Err() == nil; count-- {
		var baseRunsEnd message.Serial
		if kind == kindRunUpdate || kind == kindCompleteUpdate {
			baseRunsEnd = message.ReadSerial(&reader)
		}
		element := senderCheckpoint{
			sender: message.ReadSender(&reader), committed: message.ReadSerial(&reader), deleted: message.ReadSerial(&reader),
			released: message.ReadSerial(&reader), baseRunsEnd: baseRunsEnd,
		}
		for runCount := reader.Count(); runCount > 0 && reader.Err() == nil; runCount-- {
			run := receipt.ReadClaim(&reader)
			run.Sender = element.sender
			if run.End().After(element.deleted) {
				reader.Fail("run ends after the last deleted entry")
			}
			element.runs = append(element.runs, run)
		}
		parsed.senders = append(parsed.senders, element)
	}
	parsed.state = reader.Rest()
	return parsed, reader.Err()
}

func parseMessage(body []byte) (wire.Offer, error) {
	reader := codec.NewReader(body)
	offer := wire.ReadOffer(&reader)
	return offer, cmp.Or(reader.Finish(), validateOrder(offer.Header.ID.Sender, offer.Previous, offer.Header.ID.Serial))
}

func parseGap(body []byte) (wire.Gap, error) {
	reader := codec.NewReader(body)
	gap := wire.ReadGap(&reader)
	return gap, cmp.Or(reader.Finish(), validateOrder(gap.Sender, gap.Previous, getGapEnd(&gap)))
}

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
	// kindMissed is written only by earlier releases. It is a sequence of claims, of which the Refused ones are Missed ranges.
	kindMissed
	_ // The kind of a relay's payload proofs.
	// kindSubscription is obsolete, like kindBypassed, kindClosedZones and kindStart. Open releases such records.
	kindSubscription
	// kindAdoption is empty. The entries that precede it are inherited.
	kindAdoption

	kindBypassed

	kindClosedZones
	// kindRunUpdate is a kindUpdate in which senderCheckpoint.baseRunsEnd precedes each element.
	kindRunUpdate
	// kindCompleteUpdate is a kindRunUpdate that omits no sender, so it needs its kindCheckpoint only for the earlier runs.
	kindCompleteUpdate

	kindStart
	// kindPadding separates the two copies of a checkpoint or an update. Its body has no meaning.
	kindPadding
)

// checkpoint holds the application's commit, and all that remains of deleted entries.
type checkpoint struct {
	senders []senderCheckpoint
	state   []byte
}

type senderCheckpoint struct {
	sender             message.Sender
	committed, deleted message.Serial
	// handled ends at or before deleted.
	handled serialSet
	stated  statement
	// runs end at or before deleted. Later ones follow from the stored entries.
	runs []receipt.Claim
	// baseRunsEnd is the serial through which the runs of the kindCheckpoint precede runs. It is zero except in a kindRunUpdate or kindCompleteUpdate.
	baseRunsEnd message.Serial
}

// extendedElementTag precedes an element that has further ranges. It is the length of no sender's name.
const extendedElementTag = 0

// appendTo appends one element. The encoding of a checkpoint is the number of elements, the elements and the state.
// An application that handles every message needs only the start of one handled range, which ends at deleted.
func (c *senderCheckpoint) appendTo(buffer []byte) []byte {
	earlier, handledAfter := c.handled, c.deleted
	if last := len(earlier) - 1; last >= 0 && earlier[last].last == c.deleted {
		earlier, handledAfter = earlier[:last], earlier[last].previous
	}
	isExtended := len(earlier) > 0 || !c.stated.isEmpty()
	if isExtended {
		buffer = earlier.appendTo(append(buffer, extendedElementTag))
		for _, set := range c.stated {
			buffer = set.appendTo(buffer)
		}
	}
	buffer = handledAfter.Append(c.deleted.Append(c.committed.Append(codec.AppendBytes(buffer, c.sender))))
	buffer = codec.AppendUint(buffer, len(c.runs))
	for _, run := range c.runs {
		run.Sender = ""
		buffer = run.Append(buffer)
	}
	return buffer
}

// readFrom parses what appendTo wrote.
func (c *senderCheckpoint) readFrom(reader *codec.Reader) {
	if c.sender = message.ReadSender(reader); len(c.sender) == extendedElementTag {
		c.handled = readSerialSet(reader)
		for disposition := range c.stated {
			c.stated[disposition] = readSerialSet(reader)
		}
		c.sender = message.ReadSender(reader)
	}
	c.committed, c.deleted = message.ReadSerial(reader), message.ReadSerial(reader)
	c.handled.addRange(serialRange{previous: message.ReadSerial(reader), last: c.deleted})
	for runCount := reader.Count(); runCount > 0 && reader.Err() == nil; runCount-- {
		run := receipt.ReadClaim(reader)
		run.Sender = c.sender
		if run.End().After(c.deleted) {
			reader.Fail("run ends after the last deleted entry")
		}
		c.runs = append(c.runs, run)
	}
}

func parseCheckpoint(body []byte) (checkpoint, error) { return parseCommit(kindCheckpoint, body) }

// parseCommit parses the checkpoint in a record of kind.
func parseCommit(kind byte, body []byte) (parsed checkpoint, err error) {
	reader := codec.NewReader(body)
	for count := reader.Bounded(maxSenderCount); count > 0 && reader.Err() == nil; count-- {
		var element senderCheckpoint
		if kind == kindRunUpdate || kind == kindCompleteUpdate {
			element.baseRunsEnd = message.ReadSerial(&reader)
		}
		element.readFrom(&reader)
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

package wire

import (
	"time"

	"fmt"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// Messages that replicate feeds, payloads and receipts between relays.
const (
	TypeSubscribe Type = iota + 32
	TypeUnsubscribe
	TypeReset
	TypeRecords
	TypeDigest
	TypeFacts
	TypeResend
	TypeFeedPoll
	TypeFeedStatus
	TypePull
	TypeSafetySummary
	TypeRoute
	TypeResetPart
	TypeFeedRoster
	// TypeClaimCopy precedes one content of relay.ClaimFiles.
	TypeClaimCopy
	// TypeStoreSummary precedes the fields of a SafetySummary. The receiver answers with
	// TypeSummaryStored and the FeedKey once that summary, or a later one, is durable.
	TypeStoreSummary
	TypeSummaryStored
	TypeSummaryRequest
	TypeFingerprints
	TypePullRejection
)

// maxBatchLength bounds the elements of a Records or a Facts. A few bytes of each can decode to a set of 8 KiB.
const maxBatchLength = 1024

// FeedKey names the feed from the ledger of Origin to the members of Site.
type FeedKey struct{ Site, Origin string }

// AppendAs appends messageType and the key. That is the whole of an Unsubscribe,
// and of a Resend, which asks a subscriber for all of its receipts again.
func (k FeedKey) AppendAs(buffer []byte, messageType Type) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(buffer, byte(messageType)), k.Site), k.Origin)
}

// ReadFeedKey parses a FeedKey.
func ReadFeedKey(reader *codec.Reader) FeedKey {
	return FeedKey{Site: ReadName(reader), Origin: ReadName(reader)}
}

// ReadName parses the name of a site or member.
func ReadName(reader *codec.Reader) string { return reader.Text(message.MaxNameLength) }

// Watermark is the head of one replica of a feed.
type Watermark struct {
	Epoch message.Epoch
	Head  feed.Position
}

// GetWatermark returns the watermark of source.
func GetWatermark(source *feed.Feed) Watermark {
	return Watermark{Epoch: source.Base.Epoch, Head: source.Head()}
}

// After reports whether w has records that other lacks.
func (w Watermark) After(other Watermark) bool {
	return w.Epoch > other.Epoch || w.Epoch == other.Epoch && w.Head > other.Head
}

func (w Watermark) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, w.Epoch), w.Head)
}

func readWatermark(reader *codec.Reader) Watermark {
	return Watermark{Epoch: message.Epoch(reader.Uint()), Head: feed.Position(reader.Uint())}
}

// Subscribe asks for the records after From, and for all later ones unless Once is set.
type Subscribe struct {
	Key  FeedKey
	From Watermark
	Once bool
}

// Append appends the message.
func (s Subscribe) Append(buffer []byte) []byte {
	return codec.AppendBool(s.From.appendTo(s.Key.AppendAs(buffer, TypeSubscribe)), s.Once)
}

// ReadSubscribe parses a Subscribe.
func ReadSubscribe(reader *codec.Reader) Subscribe {
	return Subscribe{Key: ReadFeedKey(reader), From: readWatermark(reader), Once: reader.Bool()}
}

// Reset restarts a subscriber that is in an older epoch or has missed purged records.
type Reset struct {
	Key FeedKey
	// Head is the last position that the sender has or is loading. The subscriber serves the feed again once it has reached it.
	Head feed.Position
	Base feed.Base
	// PrefixHash, unless 0, is the hash that the feed had at the subscriber's watermark. A subscriber with that hash keeps its records.
	PrefixHash feed.Hash
}

// Append appends the message.
func (r *Reset) Append(buffer []byte) []byte {
	return r.Base.Append(codec.AppendUint(codec.AppendUint(r.Key.AppendAs(buffer, TypeReset), r.Head), r.PrefixHash))
}

// ReadReset parses a Reset.
func ReadReset(reader *codec.Reader) Reset {
	reset := Reset{Key: ReadFeedKey(reader), Head: feed.Position(reader.Uint()), PrefixHash: feed.Hash(reader.Uint()), Base: feed.ReadBase(reader)}
	checkOrigins(reader, reset.Key, reset.Base.Tombstones)
	return reset
}

// SummaryRequest asks for each SafetySummary of Site that the receiver has or later adopts.
type SummaryRequest struct{ Site string }

// Append appends the message.
func (r SummaryRequest) Append(buffer []byte) []byte {
	return codec.AppendBytes(append(buffer, byte(TypeSummaryRequest)), r.Site)
}

// ReadSummaryRequest parses a SummaryRequest.
func ReadSummaryRequest(reader *codec.Reader) SummaryRequest {
	return SummaryRequest{Site: ReadName(reader)}
}

// SafetySummary states which safety messages a device needs from a feed, so that a relay that lacks
// the feed can tell whether the device is current.
type SafetySummary struct {
	Key FeedKey
	// Watermark is the last record that LastSerials accounts for.
	Watermark Watermark
	// LastSerials summarizes the safety messages that had not expired at Watermark.
	LastSerials feed.LastSerials
	Retentions  Retentions
}

// Append appends the message.
func (s *SafetySummary) Append(buffer []byte) []byte { return s.AppendAs(buffer, TypeSafetySummary) }

// AppendAs appends messageType and the fields.
func (s *SafetySummary) AppendAs(buffer []byte, messageType Type) []byte {
	return s.Retentions.appendTo(s.LastSerials.Append(s.Watermark.appendTo(s.Key.AppendAs(buffer, messageType))))
}

// ReadSafetySummary parses a SafetySummary.
func ReadSafetySummary(reader *codec.Reader) SafetySummary {
	summary := SafetySummary{Key: ReadFeedKey(reader), Watermark: readWatermark(reader), LastSerials: feed.ReadLastSerials(reader), Retentions: readRetentions(reader)}
	checkOrigins(reader, summary.Key, summary.LastSerials)
	return summary
}

// PushedRecord is a record, and its payload unless that is empty or left to a Pull.
type PushedRecord struct {
	Record  *feed.Record
	Payload []byte
}

// Records carries the records that follow position From.Head.
type Records struct {
	Key  FeedKey
	From Watermark
	// PurgedThrough is the position at or below which Records may have holes.
	PurgedThrough feed.Position
	// Head is the sender's last position.
	Head       feed.Position
	Records    []PushedRecord
	Retentions Retentions
}

// Append appends the message.
func (r *Records) Append(buffer []byte) []byte {
	buffer = r.From.appendTo(r.Key.AppendAs(buffer, TypeRecords))
	buffer = codec.AppendUint(codec.AppendUint(buffer, r.PurgedThrough), r.Head)
	return r.Retentions.appendTo(appendList(buffer, r.Records, func(pushed *PushedRecord, buffer []byte) []byte {
		return codec.AppendBytes(pushed.Record.Append(buffer), pushed.Payload)
	}))
}

// ReadRecords parses a Records. Payloads alias the input.
func ReadRecords(reader *codec.Reader) Records {
	records := Records{
		Key:           ReadFeedKey(reader),
		From:          readWatermark(reader),
		PurgedThrough: feed.Position(reader.Uint()),
		Head:          feed.Position(reader.Uint()),
		Records: readBoundedList(reader, maxBatchLength, func(reader *codec.Reader) PushedRecord {
			return PushedRecord{Record: feed.ReadRecord(reader), Payload: reader.Bytes()}
		}),
		Retentions: readRetentions(reader),
	}
	previous := records.From.Head
	for _, pushed := range records.Records {
		record := pushed.Record
		if record.Position <= previous || record.Position-1 > max(previous, records.PurgedThrough) {
			reader.Fail(fmt.Sprintf("record %d does not follow record %d", record.Position, previous))
		}
		previous = record.Position
		if record.Kind == feed.Publish {
			checkOrigin(reader, records.Key, record.Header.GetID())
		}
	}
	return records
}

// checkOrigin fails reader unless the ledger that writes the feed could have assigned id.
func checkOrigin(reader *codec.Reader, key FeedKey, id message.ID) {
	if id.Sender.Site() != key.Origin || id.Serial.Sequence == 0 {
		reader.Fail(fmt.Sprintf("message %s is not from site %s", id, key.Origin))
	}
}

func checkOrigins(reader *codec.Reader, key FeedKey, serials feed.LastSerials) {
	for sender, elements := range serials {
		for _, last := range elements {
			checkOrigin(reader, key, message.ID{Sender: sender, Serial: last.Serial})
		}
	}
}

// DigestEntry is the watermark of the feed from Origin.
type DigestEntry struct {
	Origin    string
	Watermark Watermark
}

// Digest lists what a relay has of the feeds to its own site.
type Digest struct{ Entries []DigestEntry }

// Append appends the message.
func (d Digest) Append(buffer []byte) []byte {
	return appendList(append(buffer, byte(TypeDigest)), d.Entries, func(entry *DigestEntry, buffer []byte) []byte {
		return entry.Watermark.appendTo(codec.AppendBytes(buffer, entry.Origin))
	})
}

// ReadDigest parses a Digest.
func ReadDigest(reader *codec.Reader) Digest {
	return Digest{Entries: readList(reader, func(reader *codec.Reader) DigestEntry {
		return DigestEntry{Origin: ReadName(reader), Watermark: readWatermark(reader)}
	})}
}

// Facts carries merged receipts of members of Key.Site toward the ledger of Key.Origin.
type Facts struct {
	Key      FeedKey
	IsUrgent bool
	Facts    []receipt.Fact
}

// Append appends the message.
func (f Facts) Append(buffer []byte) []byte {
	return appendList(codec.AppendBool(f.Key.AppendAs(buffer, TypeFacts), f.IsUrgent), f.Facts, (*receipt.Fact).Append)
}

// ReadFacts parses a Facts.
func ReadFacts(reader *codec.Reader) Facts {
	return Facts{Key: ReadFeedKey(reader), IsUrgent: reader.Bool(), Facts: readBoundedList(reader, maxBatchLength, receipt.ReadFact)}
}

// Fingerprints says which members of Site the indexes in the later Facts of the same class stand for.
type Fingerprints struct {
	Site    string
	Members memberset.Set
	// Values has one fingerprint for each of Members, in order. It is 0 for a member that the sender's roster lacks.
	Values []uint32
}

// Append appends the message.
func (f *Fingerprints) Append(buffer []byte) []byte {
	buffer = f.Members.Append(codec.AppendBytes(append(buffer, byte(TypeFingerprints)), f.Site))
	for _, value := range f.Values {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}

// ReadFingerprints parses a Fingerprints.
func ReadFingerprints(reader *codec.Reader) Fingerprints {
	parsed := Fingerprints{Site: ReadName(reader), Members: memberset.Read(reader)}
	for count := parsed.Members.Len(); count > 0 && reader.Err() == nil; count-- {
		parsed.Values = append(parsed.Values, reader.Uint32())
	}
	return parsed
}

// FeedPoll is a Poll between relays, about the ledger of Site. Its FeedStatus
// follows the records on their ordered stream, so it cannot overtake them.
type FeedPoll struct {
	Site  string
	Token uint64
	// IsUrgent asks a leader to confirm its leadership at once.
	IsUrgent bool
}

// Append appends the message.
func (p FeedPoll) Append(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendUint(codec.AppendBytes(append(buffer, byte(TypeFeedPoll)), p.Site), p.Token), p.IsUrgent)
}

// ReadFeedPoll parses a FeedPoll.
func ReadFeedPoll(reader *codec.Reader) FeedPoll {
	return FeedPoll{Site: ReadName(reader), Token: reader.Uint(), IsUrgent: reader.Bool()}
}

// FeedStatus answers a FeedPoll.
type FeedStatus struct {
	Site   string
	Status Status
	// UnfencedLag is what the receiver adds to Status.PeerAge for a relay without identity.Capabilities.FencesRefusals.
	// It is omitted if 0, as it must be for such a relay.
	UnfencedLag time.Duration
}

// Append appends the message.
func (s FeedStatus) Append(buffer []byte) []byte {
	if buffer = s.Status.appendFields(codec.AppendBytes(append(buffer, byte(TypeFeedStatus)), s.Site)); s.UnfencedLag > 0 {
		return appendAge(buffer, s.UnfencedLag)
	}
	return buffer
}

// ReadFeedStatus parses a FeedStatus.
func ReadFeedStatus(reader *codec.Reader) FeedStatus {
	status := FeedStatus{Site: ReadName(reader), Status: ReadStatus(reader)}
	if reader.Len() > 0 {
		status.UnfencedLag = readAge(reader)
	}
	return status
}

// Pull is a Want between relays. Key tells the receiver where to pull bytes that it lacks itself.
type Pull struct {
	Key      FeedKey
	Transfer uint64
	Digest   message.Digest
	// Class is the link class for the chunks.
	Class  uint8
	Ranges []ByteRange
}

// Append appends the message.
func (p *Pull) Append(buffer []byte) []byte {
	buffer = append(codec.AppendUint(p.Key.AppendAs(buffer, TypePull), p.Transfer), p.Digest[:]...)
	return appendList(append(buffer, p.Class), p.Ranges, (*ByteRange).appendTo)
}

// ReadPull parses a Pull.
func ReadPull(reader *codec.Reader) Pull {
	return Pull{
		Key:      ReadFeedKey(reader),
		Transfer: reader.Uint(),
		Digest:   message.ReadDigest(reader),
		Class:    reader.Byte(),
		Ranges:   readList(reader, readByteRange),
	}
}

// PullRejection answers a Pull that the sender cannot serve, so that the receiver tries its next source at once.
type PullRejection struct{ Transfer uint64 }

// Append appends the message.
func (r PullRejection) Append(buffer []byte) []byte {
	return codec.AppendUint(append(buffer, byte(TypePullRejection)), r.Transfer)
}

// ReadPullRejection parses a PullRejection.
func ReadPullRejection(reader *codec.Reader) PullRejection {
	return PullRejection{Transfer: reader.Uint()}
}

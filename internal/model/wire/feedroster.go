package wire

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// FeedRoster says which members the indexes in a feed name, since a site that has lost history
// assigns indexes again. It is immutable, and is sent only to a relay that has asked for Retentions.
type FeedRoster struct {
	Key FeedKey
	// Version increases within an Epoch of the origin's ledger.
	Epoch   message.Epoch
	Version uint64
	// SharedCount is the number of leading fingerprints that a FingerprintPrefix has removed. It is 0 except on a link.
	SharedCount uint32
	// Fingerprints has that of each member in the origin's roster of Key.Site.
	Fingerprints []uint32
	Replacements []FeedReplacement
}

// FeedReplacement states that the messages through LastSequences, except the ascending
// LateSequences, are for the former members with the indexes in Members.
type FeedReplacement struct {
	Members       memberset.Set
	LastSequences map[message.Sender]uint64
	LateSequences map[message.Sender][]uint64
}

// IsForFormerMembers reports whether the replacement applies to id.
func (r *FeedReplacement) IsForFormerMembers(id message.ID) bool {
	_, isLate := slices.BinarySearch(r.LateSequences[id.Sender], id.Serial.Sequence)
	return id.Serial.Sequence <= r.LastSequences[id.Sender] && !isLate
}

// After reports whether r supersedes other, which may be nil.
func (r *FeedRoster) After(other *FeedRoster) bool {
	return other == nil || r.Epoch > other.Epoch || r.Epoch == other.Epoch && r.Version > other.Version
}

// IsEquivalent reports whether other, which may be nil, differs at most in its Version.
func (r *FeedRoster) IsEquivalent(other *FeedRoster) bool {
	if r == other || other == nil {
		return r == other
	}
	copied := *other
	copied.Version = r.Version
	return slices.Equal(r.Append(nil), copied.Append(nil))
}

// FingerprintPrefix has the fingerprints of one site that one direction of a link has carried.
// The feeds of all origins share it, so an enrollment sends one fingerprint, and a subscription none.
type FingerprintPrefix []uint32

func (p *FingerprintPrefix) recordFingerprints(fingerprints []uint32, sharedCount int) {
	if len(fingerprints) > sharedCount {
		*p = fingerprints
	}
}

// RemoveFrom returns the form of whole that must be sent next.
func (p *FingerprintPrefix) RemoveFrom(whole *FeedRoster) *FeedRoster {
	sent, count := *whole, 0
	for count < min(len(*p), len(whole.Fingerprints)) && (*p)[count] == whole.Fingerprints[count] {
		count++
	}
	sent.SharedCount, sent.Fingerprints = uint32(count), whole.Fingerprints[count:]
	p.recordFingerprints(whole.Fingerprints, count)
	return &sent
}

// RestoreIn undoes RemoveFrom. It must get every result of that, in order.
func (p *FingerprintPrefix) RestoreIn(received *FeedRoster) error {
	if uint64(received.SharedCount) > uint64(len(*p)) {
		return fmt.Errorf("a FeedRoster of site %s shares %d fingerprints, but the link has carried %d", received.Key.Site, received.SharedCount, len(*p))
	}
	count := int(received.SharedCount)
	received.SharedCount, received.Fingerprints = 0, append((*p)[:count:count], received.Fingerprints...)
	p.recordFingerprints(received.Fingerprints, count)
	return nil
}

// Append appends the message.
func (r *FeedRoster) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(r.Key.AppendAs(buffer, TypeFeedRoster), r.Epoch), r.Version)
	buffer = codec.AppendUint(buffer, r.SharedCount)
	buffer = appendList(buffer, r.Fingerprints, func(fingerprint *uint32, buffer []byte) []byte { return codec.AppendUint(buffer, *fingerprint) })
	return appendList(buffer, r.Replacements, (*FeedReplacement).appendTo)
}

func (r *FeedReplacement) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(r.Members.Append(buffer), len(r.LastSequences))
	for _, sender := range slices.Sorted(maps.Keys(r.LastSequences)) {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, sender), r.LastSequences[sender])
		buffer = appendList(buffer, r.LateSequences[sender], func(sequence *uint64, buffer []byte) []byte { return codec.AppendUint(buffer, *sequence) })
	}
	return buffer
}

// ReadFeedRoster parses a FeedRoster.
func ReadFeedRoster(reader *codec.Reader) FeedRoster {
	return FeedRoster{
		Key: ReadFeedKey(reader), Epoch: message.Epoch(reader.Uint()), Version: reader.Uint(), SharedCount: reader.Uint32(),
		Fingerprints: readList(reader, (*codec.Reader).Uint32),
		Replacements: readBoundedList(reader, maxBatchLength, readFeedReplacement),
	}
}

func readFeedReplacement(reader *codec.Reader) FeedReplacement {
	parsed := FeedReplacement{Members: memberset.Read(reader), LastSequences: map[message.Sender]uint64{}, LateSequences: map[message.Sender][]uint64{}}
	for range reader.Count() {
		sender := message.ReadSender(reader)
		parsed.LastSequences[sender] = reader.Uint()
		parsed.LateSequences[sender] = readList(reader, (*codec.Reader).Uint)
	}
	return parsed
}

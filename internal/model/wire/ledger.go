package wire

import (
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Messages that carry ledger traffic between relays.
const (
	TypeLeadership Type = iota + 64
	TypeRaft
	TypeCall
	TypeReply
	TypeCancel
	TypeStage
	TypeStaged
	TypePresence
	TypeFeedLoad
	TypePause
	TypeResume
)

// Leadership tells a neighbor whether the sender leads the ledger of Site.
type Leadership struct {
	Site     string
	Term     uint64
	IsLeader bool
}

// Append appends the message.
func (l Leadership) Append(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, byte(TypeLeadership)), l.Site)
	return codec.AppendBool(codec.AppendUint(buffer, l.Term), l.IsLeader)
}

// ReadLeadership parses a Leadership.
func ReadLeadership(reader *codec.Reader) Leadership {
	return Leadership{Site: ReadName(reader), Term: reader.Uint(), IsLeader: reader.Bool()}
}

// Envelope addresses Body to or from the ledger of Site. It is the layout of
// Raft (Call is 0), Call (Body is a request), Reply (a response), and Cancel, Pause and Resume (empty).
type Envelope struct {
	Site string
	Call uint64
	Body []byte
}

// AppendPrefix appends everything but Body, which ends the message.
func (e Envelope) AppendPrefix(buffer []byte, messageType Type) []byte {
	return codec.AppendUint(codec.AppendBytes(append(buffer, byte(messageType)), e.Site), e.Call)
}

// ReadEnvelope parses an Envelope. Body aliases the input.
func ReadEnvelope(reader *codec.Reader) Envelope {
	return Envelope{Site: ReadName(reader), Call: reader.Uint(), Body: reader.Rest()}
}

// Stage asks a voter to pull a large payload from the sender and sync it. The
// voter answers with the same fields as a Staged.
type Stage struct {
	Site     string
	Digest   message.Digest
	Size     uint32
	Priority message.Priority
}

// AppendAs appends the message as TypeStage or TypeStaged.
func (s Stage) AppendAs(buffer []byte, messageType Type) []byte {
	buffer = append(codec.AppendBytes(append(buffer, byte(messageType)), s.Site), s.Digest[:]...)
	return append(codec.AppendUint(buffer, s.Size), byte(s.Priority))
}

// ReadStage parses a Stage or a Staged.
func ReadStage(reader *codec.Reader) Stage {
	return Stage{
		Site:     ReadName(reader),
		Digest:   message.ReadDigest(reader),
		Size:     uint32(reader.Bounded(message.MaxPayloadSize)),
		Priority: message.Priority(reader.Bounded(uint64(message.Bulk))),
	}
}

// Presence tells the ledger of Site which members are attached to Relay.
type Presence struct {
	Site, Relay                            string
	Connected, StorageFailed, Transferring memberset.Set
	Stalls                                 []MemberStalls
}

// Append appends the message.
func (p *Presence) Append(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(append(buffer, byte(TypePresence)), p.Site), p.Relay)
	return appendMemberStalls(p.Transferring.Append(p.StorageFailed.Append(p.Connected.Append(buffer))), p.Stalls)
}

// ReadPresence parses a Presence.
func ReadPresence(reader *codec.Reader) Presence {
	return Presence{
		Site:          ReadName(reader),
		Relay:         ReadName(reader),
		Connected:     memberset.Read(reader),
		StorageFailed: memberset.Read(reader),
		Transferring:  memberset.Read(reader),
		Stalls:        readMemberStalls(reader),
	}
}

// FeedLoad tells the leader of Key.Origin how much of their memory for its feed the relays of Key.Site use.
type FeedLoad struct {
	Key     FeedKey
	Percent uint32
}

// Append appends the message.
func (l FeedLoad) Append(buffer []byte) []byte {
	return codec.AppendUint(l.Key.AppendAs(buffer, TypeFeedLoad), l.Percent)
}

// ReadFeedLoad parses a FeedLoad.
func ReadFeedLoad(reader *codec.Reader) FeedLoad {
	return FeedLoad{Key: ReadFeedKey(reader), Percent: reader.Uint32()}
}

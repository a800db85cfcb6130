package consensus

import (
	"cmp"
	"fmt"
	"math"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
)

// position identifies a log entry. The zero value is the position before the first entry.
type position struct{ term, index uint64 }

// compare orders the last positions of two logs as a Raft election does.
func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

func appendPosition(buffer []byte, p position) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, p.term), p.index)
}

func readPosition(reader *codec.Reader) position {
	return position{term: reader.Uint(), index: reader.Uint()}
}

// messageKind is the first byte of a message.
type messageKind uint8

const (
	kindRaft messageKind = iota + 1
	kindStatus
	kindPrepare
	kindDiscard
	kindFetch
	kindChunk
	kindSnapshotCorrupt
)

// envelope starts every message.
type envelope struct {
	// fromID and toID are Raft IDs. toID is 0 if the sender knows no run of the receiver.
	fromID, toID uint64
	// lineage is the sender's; see identity.
	lineage uint64
	// sentAt is on the sender's clock.
	sentAt monotonic.Time
	// isPenalized says that the sender recently gave up leadership because it was unhealthy.
	isPenalized bool
}

// body is the part of a message after the envelope.
type body interface {
	getKind() messageKind
	appendTo(buffer []byte) []byte
}

type raftBody struct{ *pb.Message }

// statusBody describes the sender. Nodes exchange it while a run has no leader or is not a voter.
type statusBody struct {
	term         uint64
	last, commit position
	needsReply   bool
	isVoter      bool
	isLeader     bool
	hasLeader    bool
	// isSynced says that term and the log are durable.
	isSynced        bool
	isStorageFailed bool
	// isEligible says that the log may count in a cold start.
	isEligible bool
}

// prepareBody asks the receiver to join the cold start whose term is the sender's lineage.
type prepareBody struct{ last position }

// discardBody tells the receiver that its committed entries are not those of the leader.
type discardBody struct{ term uint64 }

// fetchBody requests the chunks at offset + i*chunkBytes of a snapshot file, for each bit i of mask.
type fetchBody struct {
	index, offset uint64
	mask          uint32
}

type chunkBody struct {
	index, offset uint64
	data          []byte
}

// snapshotCorruptBody reports that the snapshot file for index failed its checksum.
type snapshotCorruptBody struct{ index uint64 }

func (raftBody) getKind() messageKind            { return kindRaft }
func (statusBody) getKind() messageKind          { return kindStatus }
func (prepareBody) getKind() messageKind         { return kindPrepare }
func (discardBody) getKind() messageKind         { return kindDiscard }
func (fetchBody) getKind() messageKind           { return kindFetch }
func (chunkBody) getKind() messageKind           { return kindChunk }
func (snapshotCorruptBody) getKind() messageKind { return kindSnapshotCorrupt }

func (b raftBody) appendTo(buffer []byte) []byte {
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, b.Message)
	mustSucceed(err)
	return buffer
}

func (b *statusBody) listFlags() []*bool {
	return []*bool{&b.needsReply, &b.isVoter, &b.isLeader, &b.hasLeader, &b.isSynced, &b.isStorageFailed, &b.isEligible}
}

func (b statusBody) appendTo(buffer []byte) []byte {
	buffer = appendPosition(appendPosition(codec.AppendUint(buffer, b.term), b.last), b.commit)
	for _, flag := range b.listFlags() {
		buffer = codec.AppendBool(buffer, *flag)
	}
	return buffer
}

func (b prepareBody) appendTo(buffer []byte) []byte { return appendPosition(buffer, b.last) }

func (b discardBody) appendTo(buffer []byte) []byte { return codec.AppendUint(buffer, b.term) }

func (b fetchBody) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, b.index), b.offset), b.mask)
}

func (b chunkBody) appendTo(buffer []byte) []byte {
	return append(codec.AppendUint(codec.AppendUint(buffer, b.index), b.offset), b.data...)
}

func (b snapshotCorruptBody) appendTo(buffer []byte) []byte { return codec.AppendUint(buffer, b.index) }

func appendMessage(buffer []byte, header envelope, content body) []byte {
	buffer = append(buffer, byte(content.getKind()))
	for _, field := range [...]uint64{header.fromID, header.toID, header.lineage, uint64(header.sentAt)} {
		buffer = codec.AppendUint(buffer, field)
	}
	return content.appendTo(codec.AppendBool(buffer, header.isPenalized))
}

// decodeMessage parses data. Only a chunkBody aliases it.
func decodeMessage(data []byte) (envelope, body, error) {
	reader := codec.NewReader(data)
	kind, header := readEnvelope(&reader)
	content := readBody(&reader, kind, header)
	return header, content, reader.Finish()
}

func readEnvelope(reader *codec.Reader) (messageKind, envelope) {
	kind := messageKind(reader.Byte())
	header := envelope{
		fromID: reader.Uint(), toID: reader.Uint(), lineage: reader.Uint(),
		sentAt: monotonic.Time(reader.Bounded(math.MaxInt64)), isPenalized: reader.Bool(),
	}
	if header.fromID <= maxPlaceholderID || header.fromID > math.MaxInt64 {
		reader.Fail(fmt.Sprintf("sender ID %d is reserved", header.fromID))
	}
	return kind, header
}

func readBody(reader *codec.Reader, kind messageKind, header envelope) body {
	switch kind {
	case kindRaft:
		message := &pb.Message{}
		err := proto.Unmarshal(reader.Rest(), message)
		if err == nil {
			err = validateRaftMessage(header, message)
		}
		if err != nil {
			reader.Fail(err.Error())
		}
		return raftBody{message}
	case kindStatus:
		status := statusBody{term: reader.Uint(), last: readPosition(reader), commit: readPosition(reader)}
		for _, flag := range status.listFlags() {
			*flag = reader.Bool()
		}
		return status
	case kindPrepare:
		return prepareBody{last: readPosition(reader)}
	case kindDiscard:
		return discardBody{term: reader.Uint()}
	case kindFetch:
		return fetchBody{index: reader.Uint(), offset: reader.Bounded(maxSnapshotBytes), mask: reader.Uint32()}
	case kindChunk:
		return chunkBody{index: reader.Uint(), offset: reader.Bounded(maxSnapshotBytes), data: reader.Rest()}
	case kindSnapshotCorrupt:
		return snapshotCorruptBody{index: reader.Uint()}
	default:
		reader.Fail(fmt.Sprintf("unknown message kind %d", kind))
		return nil
	}
}

// validateRaftMessage refuses what no voter sends, because the library panics on some of it.
func validateRaftMessage(header envelope, message *pb.Message) error {
	if message.GetFrom() != header.fromID || message.GetTo() != header.toID || message.GetTerm() == 0 {
		return fmt.Errorf("raft message from %d to %d in term %d does not match its envelope",
			message.GetFrom(), message.GetTo(), message.GetTerm())
	}
	switch message.GetType() {
	case pb.MsgApp:
		return validateEntries(message.GetIndex()+1, message.GetEntries())
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		if length := len(message.GetContext()); length != 0 && length != 8 {
			return fmt.Errorf("heartbeat context has %d bytes, expected 0 or 8", length)
		}
		return nil
	case pb.MsgAppResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgSnap, pb.MsgTimeoutNow:
		return nil
	default:
		return fmt.Errorf("raft message type %s is not exchanged between voters", message.GetType())
	}
}

func validateEntries(firstIndex uint64, entries []*pb.Entry) error {
	for i, entry := range entries {
		if expected := firstIndex + uint64(i); entry.GetIndex() != expected {
			return fmt.Errorf("entry has index %d, expected %d", entry.GetIndex(), expected)
		}
		if entry.GetType() != pb.EntryNormal {
			if _, err := decodeMembershipChange(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

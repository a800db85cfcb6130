package kernwick

import (
	"context"
	"io"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/storage/store"
)

var (
	// ErrReplaced ends a subscription when a later one starts.
	ErrReplaced = daemon.ErrReplaced
	// ErrCorrupt is wrapped by a read of a payload that the disk has damaged or cannot read. Do not advance the
	// cursor: the node reads or fetches the message again, and [Subscription.Next] then repeats it.
	ErrCorrupt = store.ErrCorrupt
	// ErrNotStored is wrapped by the error for an entry that the node does not hold, or no longer.
	ErrNotStored = inbox.ErrNotStored
)

// Priority is the scheduling class of a message.
type Priority string

// The priorities, from the most urgent.
const (
	Safety Priority = "safety"
	Normal Priority = "normal"
	Bulk   Priority = "bulk"
)

// Entry is a message or a gap notice. Exactly one of Message and Gap is set.
type Entry struct {
	// ID is the argument of [Cursor.Advance] once the entry is handled, or else of [Cursor.Skip]. For a gap it is the end of the range.
	ID      ID
	Message *Message
	Gap     *Gap
}

// Message is a message that the node has stored and verified.
type Message struct {
	ID ID
	// Sender and Sequence repeat those of ID.
	Sender      string
	Sequence    uint64
	Priority    Priority
	Subject     string
	ContentType string
	// Attributes is nil if the message has none.
	Attributes map[string]string
	// Size is the length of the payload, in bytes.
	Size int64
	// Digest is the SHA-256 of the payload.
	Digest [32]byte
	// Payload can be read once, until the message is committed. A large one streams from disk.
	Payload io.Reader
}

// GapReason says why the messages of a gap never arrive.
type GapReason string

// The reasons for a gap.
const (
	// GapExpired means that retention ended before the device had the messages.
	GapExpired GapReason = "expired"
	// GapVersion means that the device cannot use them: wire format, content type or decoder.
	GapVersion GapReason = "version"
	// GapDeleted means that the cursor is older than a commit, after which the node deleted them.
	GapDeleted GapReason = "deleted"
	// GapPassed means that the cursor is from a history that the sender's site has lost, and is past messages
	// that the site has recovered. The notice then lies before the cursor's position, which it leaves unchanged.
	// With a detail, it means that the cursor predates a transfer or a new enrollment of the device.
	GapPassed GapReason = "passed"
)

// Gap stands for the messages of Sender, within a range of sequences, that
// targeted the device and that the program will never get.
type Gap struct {
	Sender        string
	Epoch         uint64
	FirstSequence uint64
	LastSequence  uint64
	Reason        GapReason
	Detail        string
}

// Subscription yields entries, in order for each sender. One goroutine at a time may use it.
type Subscription struct {
	daemon *daemon.Daemon
	inner  *daemon.Subscription
}

// Subscribe starts delivery after cursor. A node has one subscription: an earlier one ends with [ErrReplaced].
func (n *Node) Subscribe(cursor Cursor) (*Subscription, error) {
	return n.wrapSubscription(n.daemon.Subscribe(importCursor(cursor)))
}

// SubscribeOnePerSender is [Node.Subscribe] for a program that serves senders concurrently. A sender's next entry
// follows only the commit of its previous one, so a sender that is blocked costs no memory and delays no other.
func (n *Node) SubscribeOnePerSender(cursor Cursor) (*Subscription, error) {
	return n.wrapSubscription(n.daemon.SubscribeOnePerSender(importCursor(cursor)))
}

// OpenPayload returns a further reader of the payload of an uncommitted message. A read fails with [ErrNotStored] for any other id.
func (n *Node) OpenPayload(id ID) io.Reader {
	return io.NewSectionReader(storedPayload{n.daemon, importID(id)}, 0, message.MaxPayloadSize)
}

// ReportStall shows detail in the peer's status of the uncommitted entry with id and its sender's later messages, until it
// is committed or the node stops. Call it when the program cannot take an entry. It fails with [ErrNotStored] for any other id.
func (n *Node) ReportStall(id ID, detail string) error {
	return n.daemon.ReportStall(importID(id), detail)
}

func (n *Node) wrapSubscription(inner *daemon.Subscription, err error) (*Subscription, error) {
	if err != nil {
		return nil, err
	}
	n.commitMutex.Lock()
	defer n.commitMutex.Unlock()
	n.committedTree = nil
	return &Subscription{daemon: n.daemon, inner: inner}, nil
}

// Next blocks until there is an entry, ctx ends or the node stops. An error consumes no entry.
func (s *Subscription) Next(ctx context.Context) (Entry, error) {
	next, err := s.inner.Next(ctx)
	if err != nil {
		return Entry{}, err
	}
	entry := Entry{ID: exportID(next.ID())}
	switch gap := next.Gap; {
	case gap != nil:
		entry.ID.GapStart = gap.First
		entry.Gap = &Gap{
			Sender: string(gap.Sender), Epoch: uint64(gap.Epoch), FirstSequence: gap.First, LastSequence: gap.Last,
			Reason: GapReason(gap.Reason), Detail: gap.Detail,
		}
	case len(next.Payload) == int(next.Header.Size):
		// One allocation holds the message and its reader.
		combined := &struct {
			Message
			reader inlinePayload
		}{exportMessage(next.Header), inlinePayload{next}}
		combined.Payload, entry.Message = &combined.reader, &combined.Message
	default:
		entry.Message = new(exportMessage(next.Header))
		entry.Message.Payload = io.NewSectionReader(storedPayload{s.daemon, next.Header.ID}, 0, entry.Message.Size)
	}
	return entry, nil
}

func exportMessage(header *message.Header) Message {
	exported := Message{
		ID: exportID(header.ID), Sender: string(header.ID.Sender), Sequence: header.ID.Serial.Sequence,
		Priority: Priority(header.Priority.String()), Subject: header.Subject,
		ContentType: header.ContentType, Size: int64(header.Size), Digest: header.Digest,
	}
	if len(header.Attributes) > 0 {
		exported.Attributes = make(map[string]string, len(header.Attributes))
	}
	for _, attribute := range header.Attributes {
		exported.Attributes[attribute.Key] = attribute.Value
	}
	return exported
}

// inlinePayload reads a payload from memory, and recycles that memory after the last byte.
type inlinePayload struct {
	// entry.Payload is the unread part.
	entry inbox.Entry
}

func (p *inlinePayload) Read(buffer []byte) (int, error) {
	if len(p.entry.Payload) == 0 {
		return 0, io.EOF
	}
	length := copy(buffer, p.entry.Payload)
	p.consumeBytes(length)
	return length, nil
}

// WriteTo spares io.Copy its buffer.
func (p *inlinePayload) WriteTo(writer io.Writer) (int64, error) {
	if len(p.entry.Payload) == 0 {
		return 0, nil
	}
	length, err := writer.Write(p.entry.Payload)
	p.consumeBytes(length)
	if err == nil && len(p.entry.Payload) > 0 {
		err = io.ErrShortWrite
	}
	return int64(length), err
}

func (p *inlinePayload) consumeBytes(length int) {
	p.entry.Payload = p.entry.Payload[length:]
	if len(p.entry.Payload) == 0 {
		p.entry.Recycle()
		p.entry = inbox.Entry{}
	}
}

// maxLockedReadBytes bounds one read under the node's lock, so that a large buffer does not delay the protocol.
const maxLockedReadBytes = 128 << 10

// storedPayload reads a payload from the node's disk.
type storedPayload struct {
	daemon *daemon.Daemon
	id     message.ID
}

func (p storedPayload) ReadAt(buffer []byte, offset int64) (total int, err error) {
	for total < len(buffer) && err == nil {
		var length int
		length, err = p.daemon.ReadPayload(p.id, offset+int64(total), buffer[total:min(total+maxLockedReadBytes, len(buffer))])
		total += length
	}
	return total, err
}

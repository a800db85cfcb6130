// Package local serves a node's inbox to programs in other languages, as HTTP on
// a Unix socket, and has a Go client of it. docs/reference/device-api.md specifies the protocol.
package local

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"

	"github.com/kernwick/kernwick"
)

// frameContentType is that of a body of frames. A frame is one line of JSON, then Size bytes of payload.
const frameContentType = "application/vnd.kernwick.frames"

// Description is an entry, without its payload, as JSON.
type Description struct {
	ID     kernwick.ID `json:"id"`
	Sender string      `json:"sender"`
	Size   int64       `json:"size"`
	framePosition

	Sequence    uint64            `json:"sequence,omitempty"`
	Priority    kernwick.Priority `json:"priority,omitempty"`
	Subject     string            `json:"subject,omitempty"`
	ContentType string            `json:"content_type,omitempty"`
	Attributes  map[string]string `json:"attributes,omitempty"`
	SHA256      string            `json:"sha256,omitempty"`

	Gap           bool               `json:"gap,omitempty"`
	FirstSequence uint64             `json:"first_sequence,omitempty"`
	LastSequence  uint64             `json:"last_sequence,omitempty"`
	Reason        kernwick.GapReason `json:"reason,omitempty"`
	Detail        string             `json:"detail,omitempty"`
}

// Describe returns the description of entry.
func Describe(entry kernwick.Entry) Description {
	description := Description{ID: entry.ID, Sender: entry.ID.Sender}
	if gap := entry.Gap; gap != nil {
		description.Gap, description.FirstSequence, description.LastSequence = true, gap.FirstSequence, gap.LastSequence
		description.Reason, description.Detail = gap.Reason, gap.Detail
		return description
	}
	message := entry.Message
	description.Size, description.Sequence, description.Priority = message.Size, message.Sequence, message.Priority
	description.Subject, description.ContentType, description.Attributes = message.Subject, message.ContentType, message.Attributes
	description.SHA256 = hex.EncodeToString(message.Digest[:])
	return description
}

// buildEntry is the inverse of Describe.
func (d *Description) buildEntry(payload io.Reader) (kernwick.Entry, error) {
	if d.Gap {
		d.ID.GapStart = d.FirstSequence
		return kernwick.Entry{ID: d.ID, Gap: &kernwick.Gap{
			Sender: d.Sender, Epoch: d.ID.Epoch, FirstSequence: d.FirstSequence, LastSequence: d.LastSequence, Reason: d.Reason, Detail: d.Detail,
		}}, nil
	}
	message := &kernwick.Message{
		ID: d.ID, Sender: d.Sender, Sequence: d.Sequence, Priority: d.Priority, Subject: d.Subject,
		ContentType: d.ContentType, Attributes: d.Attributes, Size: d.Size, Payload: payload,
	}
	digest, err := hex.DecodeString(d.SHA256)
	if err != nil || len(digest) != len(message.Digest) {
		return kernwick.Entry{}, fmt.Errorf("sha256 %q of message %s is not a digest", d.SHA256, d.ID)
	}
	copy(message.Digest[:], digest)
	return kernwick.Entry{ID: d.ID, Message: message}, nil
}

// writeFrame writes entry. position is the zero value outside a subscription.
func writeFrame(writer io.Writer, entry kernwick.Entry, position framePosition) error {
	description := Describe(entry)
	description.framePosition = position
	if err := json.NewEncoder(writer).Encode(description); err != nil || entry.Message == nil {
		return err
	}
	_, err := io.CopyN(writer, entry.Message.Payload, entry.Message.Size)
	return err
}

// subscribeBody is the request of POST /v1/subscribe. Without a cursor, delivery starts at the committed one.
type subscribeBody struct {
	Cursor       *cursorText `json:"cursor,omitempty"`
	OnePerSender bool        `json:"one_per_sender,omitempty"`
}

// stallBody is the request of PUT /v1/stalls/{id}.
type stallBody struct {
	Detail string `json:"detail"`
}

// commitBody is the request of PUT /v1/commit and the response of GET /v1/commit.
type commitBody struct {
	Cursor *cursorText `json:"cursor"`
	// State is nil if the body has none, which keeps the stored one.
	State []byte `json:"state,omitempty"`
	Sync  bool   `json:"sync,omitempty"`
	// Summarize requests a response with the shortened cursor.
	Summarize bool `json:"summarize,omitempty"`
}

// releaseBody is the request of PUT /v1/release.
type releaseBody struct {
	Cursor *kernwick.Cursor `json:"cursor"`
}

// verdictBody is the request of PUT /v1/verdicts/{id}.
type verdictBody struct {
	Accept *bool  `json:"accept"`
	Detail string `json:"detail,omitempty"`
}

// Health is the response of GET /v1/health.
type Health struct {
	Name  string `json:"name"`
	Site  string `json:"site"`
	Fleet string `json:"fleet"`
	// Membership is Node.Membership.
	Membership string `json:"membership"`
	Ready      bool   `json:"ready"`
	// StalenessMilliseconds is rounded up. It is a large number, never null, if the node has not been current.
	StalenessMilliseconds int64 `json:"staleness_ms"`
	// UncommittedCount is read after Ready and StalenessMilliseconds.
	UncommittedCount int    `json:"uncommitted_count"`
	Relay            string `json:"relay,omitempty"`
	Problem          string `json:"problem,omitempty"`
}

// problemBody is an RFC 9457 problem document.
type problemBody struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
}

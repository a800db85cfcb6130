// Package zonestate defines the messages in which a site's ledger tells robots which zones are closed.
// They are ordinary safety messages of reserved senders, so wire format v1 carries them.
package zonestate

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// ContentType is the content type of an encoded State.
	ContentType = "application/vnd.kernwick.zones+json"
	// MarkerContentType is the content type of a marker.
	MarkerContentType = "application/vnd.kernwick.history"
	// DefaultMaxStaleness applies to a robot without a stop guarantee.
	DefaultMaxStaleness = 2 * time.Second
	// StatusValidity is the longest time for which a consumer may rely on one status of the MQTT bridge. Without
	// identity.Capabilities.HasStatusLimit, a permit can outlast DefaultMaxStaleness by that much.
	StatusValidity = time.Second
	// RefusalTimeout is how long after a payload was published a relay gives no later age to a robot that has refused it.
	// The ledger revokes that robot's lease after DefaultMaxStaleness at the latest, and confirms no age this late before that commit.
	RefusalTimeout = DefaultMaxStaleness + time.Second
	// MaxPayloadBytes bounds the payload of one closure or reopening.
	MaxPayloadBytes = 16 << 10
	// MaxSitePayloadBytes bounds their sum in one site.
	MaxSitePayloadBytes = 4 << 20
)

// GetStateSender returns the sender of the site's states.
func GetStateSender(site string) message.Sender { return message.Sender(site + "/kernwick.zones") }

// GetPayloadSender returns the sender of the payloads of the site's closures and reopenings. Their subject is the zone.
func GetPayloadSender(site string) message.Sender { return message.Sender(site + "/kernwick.closures") }

// GetMarkerSender returns the sender of the site's markers. A marker is an empty message for the robots that get no
// state. Its ID names the site's history, and a robot durably keeps that ID and shows it to every relay.
func GetMarkerSender(site string) message.Sender { return message.Sender(site + "/kernwick.history") }

// IsReserved reports whether only a ledger may publish as sender.
func IsReserved(sender message.Sender) bool {
	site := sender.Site()
	return sender == GetStateSender(site) || sender == GetPayloadSender(site) || sender == GetMarkerSender(site)
}

// State is the whole state of a site's zones. It replaces every earlier one.
type State struct {
	// MaxStalenessMS is the staleness at which the receiving robot must stop, in milliseconds. It is 0 while the site is held.
	MaxStalenessMS int64 `json:"max_staleness_ms"`
	// Closed has the closed zones in name order.
	Closed []string `json:"closed"`
	// Payloads has the standing closures that have a payload, by zone and holder.
	Payloads []Payload `json:"payloads,omitempty"`
}

// Payload refers to a message of the payload sender.
type Payload struct {
	Zone   string `json:"zone"`
	Holder string `json:"holder"`
	// SHA256 is the payload's digest in hexadecimal.
	SHA256 string `json:"sha256"`
	// NamedType is the payload's content type, if another closure of the zone has had the same bytes with another one.
	NamedType string `json:"content_type,omitempty"`
}

// GetMaxStaleness returns MaxStalenessMS as a duration.
func (s State) GetMaxStaleness() time.Duration {
	return time.Duration(s.MaxStalenessMS) * time.Millisecond
}

// Encode returns the canonical JSON. Every voter derives a message's digest from it, so it must never change for a given State.
func (s State) Encode() []byte {
	if s.Closed == nil {
		s.Closed = []string{}
	}
	data, _ := json.Marshal(s) // Integers and strings always encode.
	return data
}

// Decode parses what Encode wrote, and ignores unknown keys.
func Decode(data []byte) (State, error) {
	var decoded State
	if err := json.Unmarshal(data, &decoded); err != nil {
		return State{}, fmt.Errorf("zone state: %w", err)
	}
	if decoded.Closed == nil || decoded.MaxStalenessMS < 0 {
		return State{}, errors.New("zone state must have a list closed and a max_staleness_ms that is not negative")
	}
	return decoded, nil
}

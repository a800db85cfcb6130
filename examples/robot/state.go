package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/kernwick/kernwick"
)

// closureContentType is that of the messages of examples/door-controller.
const closureContentType = "application/vnd.example.closure+json"

type closure struct {
	Zone     string `json:"zone"`
	IsClosed *bool  `json:"closed"`
}

func parseClosure(message *kernwick.Message) (parsed closure, err error) {
	if err := json.NewDecoder(message.Payload).Decode(&parsed); err != nil {
		return parsed, err
	}
	if parsed.Zone == "" || parsed.IsClosed == nil {
		return parsed, errors.New(`a closure needs "zone" (string) and "closed" (boolean)`)
	}
	// Clearance trusts the subject, so a closure of another zone must not be confirmed.
	if parsed.Zone != message.Subject {
		return parsed, fmt.Errorf("zone %q differs from subject %q", parsed.Zone, message.Subject)
	}
	return parsed, nil
}

// state is committed in one record with the cursor, so each entry changes it exactly once.
type state struct {
	// Senders has what each sender has said, since a zone can have several doors.
	Senders map[string]senderState `json:"senders"`
}

type senderState struct {
	// IsClosed has the latest statement about each zone.
	IsClosed map[string]bool `json:"closed"`
	// HasGap means that a zone without a statement may have had a closure that the robot missed.
	HasGap bool `json:"has_gap"`
}

func (s *state) applyEntry(entry kernwick.Entry) error {
	if entry.Gap != nil {
		s.Senders[entry.ID.Sender] = senderState{IsClosed: map[string]bool{}, HasGap: true}
		return nil
	}
	if entry.Message.ContentType != closureContentType {
		return nil
	}
	parsed, err := parseClosure(entry.Message)
	if err != nil {
		return err
	}
	sender := s.Senders[entry.ID.Sender]
	if sender.IsClosed == nil {
		sender.IsClosed = map[string]bool{}
	}
	sender.IsClosed[parsed.Zone] = *parsed.IsClosed
	s.Senders[entry.ID.Sender] = sender
	return nil
}

// isOpen reports whether no sender has closed zone, or may have done so in a gap.
func (s *state) isOpen(zone string) bool {
	for _, sender := range s.Senders {
		if isClosed, isKnown := sender.IsClosed[zone]; isClosed || !isKnown && sender.HasGap {
			return false
		}
	}
	return true
}

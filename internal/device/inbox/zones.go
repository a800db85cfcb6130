package inbox

import (
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// maxStoredStates is the number of stored states that is worth a sync of its own to delete them.
const maxStoredStates = 64

// Zones is what the node knows of its site's zones. The caller must not modify any of it.
type Zones struct {
	// State is the last state that was confirmed since Open, or nil. A clearance can rest on its receipt, so no gap hides it.
	State *zonestate.State
	// ID is that of State.
	ID message.ID
	// IsOutdated means that a later state was skipped or refused.
	IsOutdated bool
	// Payloads has an element for each of State.Payloads.
	Payloads []ZonePayload
	// Revision increases whenever a field above changes.
	Revision uint64
	// SafetyWaiting means that a safety message or a gap notice of another sender is uncommitted.
	SafetyWaiting bool
}

// zoneTracker follows the zone states, which the node consumes in place of the application.
// It keeps them only in memory, because the ledger repeats the state after each registration.
type zoneTracker struct {
	// The senders are empty if Config.Site is.
	stateSender, payloadSender message.Sender
	zones                      Zones
	// earlierSerial is that of the last entry from before Open.
	earlierSerial message.Serial
	// unconfirmed has the parsed states that are not yet resolved and durable.
	unconfirmed map[message.Serial]*zonestate.State
	payloads    zonePayloads
	// base is the encoded form of the state with baseSerial, the latest that a delta can refer to.
	base       []byte
	baseSerial message.Serial
}

func newZoneTracker(site string) zoneTracker {
	if site == "" {
		return zoneTracker{}
	}
	return zoneTracker{
		stateSender: zonestate.GetStateSender(site), payloadSender: zonestate.GetPayloadSender(site),
		unconfirmed: map[message.Serial]*zonestate.State{},
	}
}

// parseState keeps a state until it is confirmed. If data is no state, it returns a decoder that rejects the message.
func (z *zoneTracker) parseState(serial message.Serial, data []byte) (reject func(*message.Header, io.Reader) error) {
	state, err := zonestate.Decode(data)
	if err != nil {
		return func(*message.Header, io.Reader) error { return err }
	}
	z.unconfirmed[serial] = &state
	if zonestate.IsDeltaSize(len(data)) && serial.After(z.baseSerial) {
		z.base, z.baseSerial = append(z.base[:0], data...), serial
	}
	return nil
}

// confirmEntries takes the newly confirmed entries of the state sender, of which there is at least one.
func (z *zoneTracker) confirmEntries(confirmed []*entry) {
	for _, next := range confirmed {
		if z.zones.IsOutdated = next.gap != nil; !z.zones.IsOutdated {
			z.zones.ID, z.zones.State = message.ID{Sender: z.stateSender, Serial: next.serial}, z.unconfirmed[next.serial]
		}
	}
	last := confirmed[len(confirmed)-1]
	maps.DeleteFunc(z.unconfirmed, func(serial message.Serial, _ *zonestate.State) bool { return !serial.After(last.serial) })
	z.zones.Payloads = z.payloads.listPayloads(z.zones.State)
	z.zones.Revision++
}

func (z *zoneTracker) addPayload(header *message.Header, data []byte) {
	if isListed := z.payloads.addPayload(header, data); isListed {
		z.zones.Payloads = z.payloads.listPayloads(z.zones.State)
		z.zones.Revision++
	}
}

// consumeEntries commits the confirmed entries of a stream that the node consumes. At least one follows previous.
func (in *Inbox) consumeEntries(now monotonic.Time, s *stream, previous message.Serial) {
	if s.role == roleZoneState {
		in.zones.confirmEntries(s.backlog[countThrough(s.backlog, previous):s.confirmedCount])
	}
	s.committed = s.getConfirmed()
	if s.confirmedCount >= maxStoredStates {
		in.commits.requestCheckpoint(now)
	}
}

// GetZones returns the zones as of the last receipt.
func (in *Inbox) GetZones() Zones {
	zones := in.zones.zones
	zones.SafetyWaiting = in.subscriber.hasUncommittedSafety()
	return zones
}

// GetMaxStaleness returns the limit of the last zone state, or 0 if there is none.
func (in *Inbox) GetMaxStaleness() time.Duration {
	if state := in.zones.zones.State; state != nil {
		return state.GetMaxStaleness()
	}
	return 0
}

// AcknowledgeZones claims the state with id, and the delivered ones right before it, as applied.
func (in *Inbox) AcknowledgeZones(id message.ID) error {
	z := &in.zones
	if id.Sender != z.stateSender || id.Serial.Sequence == 0 || !id.Serial.After(z.earlierSerial) || id.Serial.After(z.zones.ID.Serial) {
		return fmt.Errorf("id %s is not a zone state that this start of the node has reported", id)
	}
	run := in.streams.bySender[id.Sender].findRun(id.Serial)
	if run != nil && run.Outcome == receipt.Delivered && id.Serial.After(in.uplink.handledState.End()) {
		in.uplink.handledState = receipt.Claim{Sender: id.Sender, Epoch: run.Epoch, First: run.First, Last: id.Serial.Sequence, Outcome: receipt.Applied}
		in.uplink.sendHandledState()
	}
	return nil
}

// PruneZonePayloads frees the payloads that no state will list, given when the node was last current with its site's ledger.
func (in *Inbox) PruneZonePayloads(now, currentAt monotonic.Time) {
	// After a gap, the skipped state may have listed further payloads, which the site does not repeat.
	if z := &in.zones; !z.zones.IsOutdated {
		z.payloads.pruneUnlisted(now, currentAt)
	}
}

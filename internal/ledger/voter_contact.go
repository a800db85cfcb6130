package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// voterContact has the last ledger time after which a leader heard every voter, so that none had been recovered before it.
// A follower hears only the leader, which therefore sends it that time. It is soft state.
type voterContact struct {
	// upper is a time of epoch, or 0 if none is known.
	epoch message.Epoch
	upper ledgertime.Upper
	// heardAt is the last result of GetOldestVoterContact that upper includes.
	heardAt monotonic.Time
	// receivedAt is when a leader has last raised upper, or 0.
	receivedAt monotonic.Time
	timer      monotonic.PeriodicTimer
}

func (r *Replica) getVoterContact() *voterContact {
	if r.contact.epoch != r.state.Epoch {
		r.contact = voterContact{epoch: r.state.Epoch}
	}
	return &r.contact
}

// updateVoterContact runs on the leader, and returns voterContact.upper.
func (r *Replica) updateVoterContact(now monotonic.Time) ledgertime.Upper {
	contact := r.getVoterContact()
	if heardAt := r.group.GetOldestVoterContact(now); heardAt > contact.heardAt {
		contact.heardAt, contact.upper = heardAt, max(contact.upper, r.clock.GetUpper(now)-ledgertime.Upper(now.Sub(heardAt)))
	}
	return contact.upper
}

// announceVoterContact needs no deadline, because heartbeats wake the leader more often.
func (r *Replica) announceVoterContact(now monotonic.Time) {
	if !r.state.Zones.IsInUse() || !r.getVoterContact().timer.IsDue(now, voterContactInterval) {
		return
	}
	data := codec.AppendUint(codec.AppendUint([]byte{protocol.VoterContactMessage}, uint64(r.state.Epoch)), r.updateVoterContact(now))
	for _, name := range r.QuorumVoters() {
		if name != r.config.Self {
			r.config.Host.SendToVoter(name, false, data)
		}
	}
}

func (r *Replica) handleVoterContact(now monotonic.Time, reader *codec.Reader) {
	epoch, upper := message.Epoch(reader.Uint()), ledgertime.Upper(reader.Uint())
	if contact := r.getVoterContact(); reader.Err() == nil && epoch == contact.epoch && upper > contact.upper {
		contact.upper, contact.receivedAt = upper, now
	}
}

// measureAnnouncedSilence returns the time since a former leader heard every voter, which a new one has yet to do.
func (r *Replica) measureAnnouncedSilence(now monotonic.Time) (silence time.Duration, isKnown bool) {
	contact := r.getVoterContact()
	// The upper clock omits an outage, and the local one the delay of the announcement.
	return max(time.Duration(r.clock.GetUpper(now)-contact.upper), now.Sub(contact.receivedAt)), contact.receivedAt != 0
}

package relay

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/delta"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// maxSeriesCount bounds the series of one sender whose latest version a relay remembers.
const maxSeriesCount = 16

// version is the latest payload of a series.
type version struct {
	series string
	digest message.Digest
}

// noteVersion makes the previous payload of the same series the base of blob, which is nil if its reference is postponed.
func (s *Server) noteVersion(senderStream *stream, header *feed.Header, blob *payload.Blob) {
	series := delta.GetSeries(header.Priority, header.Subject, header.Size)
	if series == "" {
		return
	}
	versions := senderStream.versions
	if index := slices.IndexFunc(versions, func(known version) bool { return known.series == series }); index >= 0 {
		if blob != nil {
			s.config.Payloads.SetBase(blob, versions[index].digest)
		}
		versions = slices.Delete(versions, index, index+1)
	}
	versions = append(versions, version{series, header.Digest})
	senderStream.versions = versions[max(len(versions)-maxSeriesCount, 0):]
}

// deltaSpread bounds the time over which a relay offers a bulk delta to all its devices. A delta ends before a delay window has
// adapted, so many at once would queue on the radio in front of closures.
const deltaSpread = 2500 * time.Millisecond

// Beyond maxPacedOffersPerDevice for each session, a further offer leaves at once.
const maxPacedOffersPerDevice = 4

// deltaPacer starts the bulk deltas of a relay's devices one after another.
type deltaPacer struct {
	waiting queue.Queue[pacedOffer]
	nextAt  monotonic.Time
}

// pacedOffer is a wire.DeltaOffer, and the time after which the next may follow.
type pacedOffer struct {
	send func()
	gap  time.Duration
}

// sendDueOffers returns the next deadline.
func (p *deltaPacer) sendDueOffers(now monotonic.Time) monotonic.Time {
	for p.waiting.Len() > 0 {
		if now < p.nextAt {
			return p.nextAt
		}
		next := p.waiting.Pop()
		p.nextAt = max(p.nextAt, now.Add(-next.gap)).Add(next.gap) // A late timer does not lengthen the spread.
		next.send()
	}
	return monotonic.Never
}

func (s *Session) handleDeltaWant(now monotonic.Time, want wire.DeltaWant) error {
	upload, err := s.prepareUpload(now, want.Want)
	if upload == nil {
		return err
	}
	sendOffer := func(reference wire.DeltaReference) {
		s.connection.Send(link.Control, wire.DeltaOffer{Transfer: want.Transfer, Delta: reference}.Append(nil))
	}
	payloads, key := s.server.config.Payloads, wire.DeltaKey{Base: want.Base, Target: upload.Blob.Digest()}
	if len(want.Ranges) == 0 {
		payloads.RequestDelta(now, key, upload.Key, upload.Class, func(reference wire.DeltaReference) {
			if reference.Size == 0 || upload.Class != link.Bulk || s.server.deltaPacer.waiting.Len() >= maxPacedOffersPerDevice*len(s.server.sessions) {
				sendOffer(reference)
				return
			}
			gap := min(s.getTransmissionTime(int(reference.Size)), deltaSpread/time.Duration(max(len(s.server.sessions), 1)))
			s.server.deltaPacer.waiting.Push(pacedOffer{gap: gap, send: func() { sendOffer(reference) }})
		})
		return nil
	}
	upload.HandleLoss = func() { sendOffer(wire.DeltaReference{}) }
	if upload.Blob = payloads.FindDelta(now, key); upload.Blob == nil {
		upload.HandleLoss()
		return s.uploads.Start(&transfer.Upload{Transfer: want.Transfer})
	}
	return s.uploads.Start(upload)
}

package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// unnamedSource is the source of a request that has neither a source nor a caller.
const unnamedSource = "default"

// positionSource is the state of one position feed.
type positionSource struct {
	Sequence uint64 `cbor:"1,keyasint,omitempty"`
	// TTL is the last ttl that the source has stated, or zero.
	TTL    time.Duration `cbor:"2,keyasint,omitempty"`
	UsedAt upperTime     `cbor:"3,keyasint,omitempty"`
	// TTLStatedAt, unless zero, is the latest arrival of a batch with a ttl, and TTLIssuedAt the latest issue time.
	TTLStatedAt upperTime `cbor:"4,keyasint,omitempty"`
	TTLIssuedAt upperTime `cbor:"5,keyasint,omitempty"`
	// RequiresAsOf means that the source has sent a ledger_time as its as_of. The Go client's estimates do not
	// count, because that client never omits as_of, and a person may use its token with other programs.
	RequiresAsOf bool `cbor:"6,keyasint,omitempty"`
	// TTLLacksSequence means that a batch without a source_sequence has stated a ttl since the last current one that had it.
	TTLLacksSequence bool `cbor:"7,keyasint,omitempty"`
}

func (p *SetPositions) getSourceName(caller string) string {
	return cmp.Or(p.Source, caller, unnamedSource)
}

// hasAsOf reports whether IssuedAt is the caller's. Otherwise a gateway has derived it from ArrivedAt.
func (r *Request) hasAsOf() bool {
	return r.ArrivedAt != Time{} && r.IssuedAt != r.ArrivedAt && r.IssuedAt != r.ArrivedAt.AsEstimate()
}

// lacksRequiredAsOf reports whether batch counts as arbitrarily old. It is not refused, because a restarted feed needs the ledger_time of the answer.
func (s *siteTable) lacksRequiredAsOf(request *Request, batch *SetPositions) bool {
	return s.PositionSources[batch.getSourceName(request.Caller)].RequiresAsOf && !request.hasAsOf()
}

// mergeTTL returns the ttl that report states, or the shorter of that and p.TTL if either may be the last.
// lacksSequence is the next value of p.TTLLacksSequence.
func (p positionSource) mergeTTL(stated time.Duration, report incomingReport) (ttl time.Duration, lacksSequence bool) {
	// A sequence orders a batch only after other batches with a sequence.
	report.isSequenced = report.isSequenced && !p.TTLLacksSequence
	hasWaited := p.TTLStatedAt != 0 && !report.isSequenced && isOvertaken(report.IssuedAt+report.ArrivalDelay, p.TTLStatedAt)
	if hasWaited || report.mayPrecede(true, p.TTLIssuedAt, p.TTLStatedAt) {
		return min(cmp.Or(p.TTL, DefaultPositionTTL), cmp.Or(stated, DefaultPositionTTL)), report.LacksSequence || p.TTLLacksSequence
	}
	return stated, report.LacksSequence
}

// chooseTTL returns the ttl of batch. One without a ttl never gets more than the source has last stated.
func (p positionSource) chooseTTL(batch *SetPositions) time.Duration {
	switch stated := cmp.Or(p.TTL, DefaultPositionTTL); {
	case batch.TTL != nil:
		return *batch.TTL
	case len(batch.Positions) == 0:
		return stated
	default:
		return min(stated, DefaultPositionTTL)
	}
}

func (p positionSource) withBatch(batch *SetPositions, now upperTime) positionSource {
	if batch.SourceSequence != nil {
		p.Sequence = *batch.SourceSequence
	}
	if batch.TTL != nil {
		p.TTL = *batch.TTL
	}
	p.UsedAt = now
	return p
}

func checkSourceSequence(batch *SetPositions, last uint64) *Error {
	if sequence := batch.SourceSequence; sequence != nil && *sequence < last {
		return errorf(Conflict, "source_sequence", "source_sequence %d is lower than the last one, %d", *sequence, last)
	}
	return nil
}

// copySourcesWith returns the table of sources with name set to source.
// A full table drops a source that has no valid position: of those that raise evictedSequence least, the least recently used.
func (s *memberRegistry) copySourcesWith(name string, source positionSource) (sources map[string]positionSource, evictedSequence uint64, err *Error) {
	sources = make(map[string]positionSource, len(s.PositionSources)+1)
	maps.Copy(sources, s.PositionSources)
	sources[name] = source
	if len(sources) <= MaxPositionSourceCount {
		return sources, s.PositionFeed.EvictedSequence, nil
	}
	idle := maps.Clone(s.PositionSources)
	for i := range s.members.states {
		if report := &s.members.states[i].Report; s.Stamp.Upper < report.Deadline {
			delete(idle, report.Source)
		}
	}
	if len(idle) == 0 {
		return nil, 0, errorf(NoCapacity, "source", "source %q exceeds the limit of %d sources with valid positions in site %s", name, MaxPositionSourceCount, s.siteName)
	}
	computeEvictedSequence := func(evicted string) uint64 {
		return max(s.PositionFeed.EvictedSequence, idle[evicted].Sequence)
	}
	evicted := slices.MinFunc(slices.Sorted(maps.Keys(idle)), func(a, b string) int {
		return cmp.Or(cmp.Compare(computeEvictedSequence(a), computeEvictedSequence(b)), cmp.Compare(idle[a].UsedAt, idle[b].UsedAt))
	})
	delete(sources, evicted)
	return sources, computeEvictedSequence(evicted), nil
}

// positionFeed has the sequences that concern every source.
type positionFeed struct {
	// SourceSequence is the highest sequence of any source.
	SourceSequence uint64 `cbor:"SourceSequence"`
	// EvictedSequence is the highest Sequence of a source that has left the table. An unknown source may be that one, so it starts there.
	EvictedSequence uint64 `cbor:"EvictedSequence,omitempty"`
}

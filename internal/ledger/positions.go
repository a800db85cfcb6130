package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// issueTimeTolerance is the error up to which the issue times of two requests do not show their order.
const issueTimeTolerance = 250 * time.Millisecond

// positionReport is the origin and the validity of one member's position. The zero value has lapsed.
type positionReport struct {
	// Source is empty if no feed can renew the position.
	Source   string    `cbor:"1,keyasint,omitempty"`
	IssuedAt upperTime `cbor:"2,keyasint,omitempty"`
	Deadline upperTime `cbor:"3,keyasint,omitempty"`
	// ArrivalDelay runs from IssuedAt to the arrival at a gateway. It reveals a delayed report among those with the same IssuedAt, which a feed repeats until it gets a response.
	ArrivalDelay upperTime `cbor:"4,keyasint,omitempty"`
	// NamedAt, unless zero, is the latest arrival of a report that named the member. A renewal does not change it.
	NamedAt upperTime `cbor:"5,keyasint,omitempty"`
	// ContestedAt, unless zero, is the latest arrival of a request that may be newer, of another source or before a cold start.
	// No renewal applies until Source names the member after that time.
	ContestedAt upperTime `cbor:"6,keyasint,omitempty"`
	// LacksSequence means that a report without a source_sequence has named the member since the last current one that had it.
	LacksSequence bool `cbor:"7,keyasint,omitempty"`
	// CheckpointAt is zero unless the position is contested. It is the latest arrival of the requests that were applied up to some entry,
	// and CheckpointDeadline is the earliest deadline of the reports that have been applied since that entry.
	CheckpointAt       upperTime `cbor:"8,keyasint,omitempty"`
	CheckpointDeadline upperTime `cbor:"9,keyasint,omitempty"`
}

type incomingReport struct {
	positionReport
	// arrivalSpan is how much later than ArrivalDelay says the report may have arrived.
	arrivalSpan upperTime
	// sourceTTL is the ttl of a heartbeat that follows.
	sourceTTL upperTime
	// isSequenced means that the source_sequence exceeds every earlier one of the source.
	isSequenced bool
	isRenewal   bool
	// isDelayed means that the entry is more than issueTimeTolerance later than IssuedAt.
	isDelayed bool
	// lacksAsOf means that the report may be arbitrarily older than IssuedAt. It may also be as new, so it still overtakes earlier reports.
	lacksAsOf bool
}

func (r *incomingReport) getLatestArrival() upperTime {
	return r.IssuedAt + r.ArrivalDelay + r.arrivalSpan
}

// mayPrecede reports whether r may be older than a request with these times. arrivedAt is zero if there was none.
// The order of arrival does not tell, because a proxy can delay either. The as_of of one source never decreases, unless it is an estimate.
// issueTimeTolerance covers only a report that is neither delayed nor older by its as_of, however close the two requests are.
func (r *incomingReport) mayPrecede(isSameSource bool, issuedAt, arrivedAt upperTime) bool {
	hasComparableAsOf := isSameSource && !r.IssuedAt.isEstimate() && !issuedAt.isEstimate()
	isOrderedBySource := isSameSource && r.isSequenced || hasComparableAsOf && r.IssuedAt > issuedAt
	requiresExactOrder := r.isDelayed || hasComparableAsOf && r.IssuedAt < issuedAt
	overlaps := isOvertaken(r.IssuedAt, arrivedAt) || requiresExactOrder && r.IssuedAt < arrivedAt
	return arrivedAt != 0 && (r.lacksAsOf || overlaps && !isOrderedBySource)
}

// mergeReport gives stored the source and the deadline of incoming, unless that may be older, and reports whether it did.
// stored keeps the latest times of all its reports, so that a series of slightly older ones cannot move them back.
func (s *siteTable) mergeReport(stored *positionReport, incoming incomingReport) (isCurrent bool) {
	issuedAt := max(stored.IssuedAt, incoming.IssuedAt)
	lastArrival, namedAt := stored.IssuedAt+stored.ArrivalDelay, stored.NamedAt
	// A sequence orders a report only after other reports with a sequence.
	lacksSequence := stored.LacksSequence
	incoming.isSequenced = incoming.isSequenced && !lacksSequence
	isLastToName := !incoming.mayPrecede(incoming.Source == stored.Source && stored.ContestedAt == 0, stored.IssuedAt, namedAt)
	isCurrent = !incoming.lacksAsOf && !incoming.precedes(stored) && (incoming.isRenewal || isLastToName)
	switch {
	case isCurrent:
		*stored = incoming.positionReport
	case incoming.Source != stored.Source && isLastToName && namedAt != 0:
		stored.Source, stored.ContestedAt, stored.Deadline = incoming.Source, 0, incoming.Deadline
	case incoming.Source != stored.Source:
		stored.Source, stored.ContestedAt, stored.Deadline = incoming.Source, lastArrival, min(stored.Deadline, incoming.Deadline)
	case incoming.lacksAsOf:
		stored.Deadline = min(stored.Deadline, incoming.Deadline)
	case stored.ContestedAt != 0 && incoming.IssuedAt > stored.ContestedAt:
		stored.ContestedAt, stored.Deadline = 0, min(incoming.Deadline, incoming.IssuedAt+incoming.sourceTTL)
	case incoming.getLatestArrival() >= stored.IssuedAt:
		// Whichever of the two is newer was issued after issuedAt, with one of the two ttls.
		stored.Deadline = issuedAt + min(stored.Deadline-stored.IssuedAt, incoming.Deadline-incoming.IssuedAt)
	default:
		// The newer request may have had no ttl, and so have been meant to get the one that incoming states.
		stored.Deadline = min(stored.Deadline, issuedAt+incoming.sourceTTL)
	}
	stored.IssuedAt, stored.ArrivalDelay, stored.NamedAt = issuedAt, max(lastArrival, incoming.getLatestArrival())-issuedAt, namedAt
	stored.LacksSequence = lacksSequence
	if !incoming.isRenewal {
		stored.NamedAt = max(namedAt, incoming.getLatestArrival())
		stored.LacksSequence = incoming.LacksSequence || lacksSequence && !isCurrent
	}
	stored.advanceCheckpoint(&incoming)
	return isCurrent
}

// advanceCheckpoint keeps a position valid whose sources overlap for so long that no report is current. r must include the times of incoming.
// A report that was issued after CheckpointAt is newer than every request before the checkpoint, so their deadlines no longer apply.
// Any report since the checkpoint may be the newest, so each of their deadlines does.
func (r *positionReport) advanceCheckpoint(incoming *incomingReport) {
	switch {
	case r.ContestedAt == 0:
		r.CheckpointAt, r.CheckpointDeadline = 0, 0
		return
	case r.CheckpointAt == 0:
	case incoming.lacksAsOf || incoming.IssuedAt <= r.CheckpointAt:
		r.CheckpointDeadline = min(r.CheckpointDeadline, incoming.Deadline)
		return
	default:
		r.Deadline = max(r.Deadline, min(r.CheckpointDeadline, incoming.Deadline))
	}
	r.CheckpointAt, r.CheckpointDeadline = max(r.IssuedAt+r.ArrivalDelay, r.NamedAt), noDeadline
}

func (r *positionReport) precedes(other *positionReport) bool {
	return isOvertaken(r.IssuedAt, other.IssuedAt) || isOvertaken(r.IssuedAt+r.ArrivalDelay, other.IssuedAt+other.ArrivalDelay)
}

// isOvertaken reports whether a request was issued before an event that the ledger has applied first.
func isOvertaken(issuedAt, eventAt upperTime) bool {
	return issuedAt+upperTime(issueTimeTolerance) < eventAt
}

// getPositionDeadline returns when the position of a member lapses.
func (s *memberRegistry) getPositionDeadline(index memberset.Index) upperTime {
	switch {
	case s.members.states[index].IsPositionContradicted:
		return unknownPast
	case s.getSettings().PositionsNeverLapse:
		return noDeadline
	default:
		return cmp.Or(s.members.states[index].Report.Deadline, unknownPast)
	}
}

// listLapsedRobots returns the names of the robots that a feed must report again: their position has lapsed or is unknown.
func (s *memberRegistry) listLapsedRobots(now upperTime) (names []string) {
	for index := range s.selectRobots().All() {
		if s.findPositionCause(index, now) != "" {
			names = append(names, s.own.getRoster().Members[index].Name)
		}
	}
	return names
}

func (s *state) setPositions(request *Request, batch *SetPositions) *Error {
	sourceName := batch.getSourceName(request.Caller)
	source, isKnown := s.PositionSources[sourceName]
	if !isKnown {
		source.Sequence = s.PositionFeed.EvictedSequence
	}
	if err := cmp.Or(checkSourceSequence(batch, source.Sequence), s.checkPositions(batch)); err != nil {
		return err
	}
	issuedAt := s.getIssueTime(request)
	source.RequiresAsOf = source.RequiresAsOf || request.hasAsOf() && !request.IssuedAt.Upper.isEstimate()
	report := positionReport{Source: sourceName, IssuedAt: issuedAt, Deadline: issuedAt + upperTime(source.chooseTTL(batch))}
	report.ArrivalDelay = s.convertTime(cmp.Or(request.ArrivedAt, request.IssuedAt)) - issuedAt
	incoming := incomingReport{positionReport: report, arrivalSpan: upperTime(request.ArrivalSpan), lacksAsOf: s.lacksRequiredAsOf(request, batch)}
	incoming.isSequenced = batch.SourceSequence != nil && *batch.SourceSequence > source.Sequence
	incoming.isDelayed = isOvertaken(issuedAt, s.Stamp.Upper)
	incoming.LacksSequence = batch.SourceSequence == nil
	updated := source.withBatch(batch, s.Stamp.Upper)
	if batch.TTL != nil {
		updated.TTL, updated.TTLLacksSequence = source.mergeTTL(*batch.TTL, incoming)
		updated.TTLStatedAt = max(source.TTLStatedAt, incoming.getLatestArrival())
		updated.TTLIssuedAt, incoming.Deadline = max(source.TTLIssuedAt, issuedAt), min(report.Deadline, issuedAt+upperTime(updated.TTL))
	}
	incoming.sourceTTL = upperTime(updated.chooseTTL(&SetPositions{}))
	sources, evictedSequence, err := s.copySourcesWith(sourceName, updated)
	if err == nil && batch.TTL != nil {
		err = s.switchLapsing(*batch.TTL, report.Deadline, request.Caller)
	}
	if err != nil {
		return err
	}
	s.PositionSources, s.PositionFeed.SourceSequence = sources, max(s.PositionFeed.SourceSequence, sources[sourceName].Sequence)
	s.PositionFeed.EvictedSequence = evictedSequence
	named, renewed := s.selectNamedMembers(batch), s.members.positioned
	renewed = renewed.Difference(named) // A report with an arrivalSpan would precede its own renewal.
	s.renewPositions(renewed, incoming)
	for index := range named.All() {
		s.reportPosition(index, batch.Positions[s.own.getRoster().Members[index].Name], incoming, request.Caller)
	}
	s.clearanceVersion++
	return nil
}

// switchLapsing switches lapsing off for a ttl of zero, and on for any other.
// The positions that were valid without a limit then stay valid until deadline at least.
func (s *state) switchLapsing(ttl time.Duration, deadline upperTime, caller string) *Error {
	settings := *s.getSettings()
	if settings.PositionsNeverLapse == (ttl == 0) {
		return nil
	}
	settings.PositionsNeverLapse = ttl == 0
	if err := s.installSettings(settings); err != nil {
		return err
	}
	if ttl == 0 {
		s.keepPositionsLapsed()
	}
	s.extendPositions(deadline)
	s.recordPositionTTL(ttl, caller)
	return nil
}

// keepPositionsLapsed makes each lapsed position of a source wait for a new report, although lapsing is off.
func (s *memberRegistry) keepPositionsLapsed() {
	for index := range s.members.positioned.All() {
		if member := &s.members.states[index]; member.Report.Source != "" && s.Stamp.Upper >= member.Report.Deadline {
			member.IsPositionContradicted, member.ContradictedAt = true, s.Stamp.Upper
		}
	}
}

func (s *memberRegistry) extendPositions(deadline upperTime) {
	for index := range s.members.positioned.All() {
		report := &s.members.states[index].Report
		report.Deadline = max(report.Deadline, deadline)
	}
}

// renewPositions applies renewal to those positions of members that are of its source, have not lapsed and are not newer.
func (s *memberRegistry) renewPositions(members memberset.Set, renewal incomingReport) {
	renewal.isRenewal = true
	for index := range members.All() {
		report := &s.members.states[index].Report
		if report.Source == renewal.Source && report.ContestedAt == 0 && s.Stamp.Upper < report.Deadline {
			s.mergeReport(report, renewal)
		}
	}
}

// reportPosition sets one position. If a delayed report contradicts a newer one, neither is reliable, so the position lapses.
func (s *memberRegistry) reportPosition(index memberset.Index, zones []string, report incomingReport, caller string) {
	member := &s.members.states[index]
	previousZones, disputedZones := member.Zones, member.DisputedZones
	hasMoved := s.moveMember(index, zones, caller)
	lastArrival := max(member.Report.IssuedAt+member.Report.ArrivalDelay, member.Report.NamedAt)
	hasLowerAsOf := report.Source == member.Report.Source && report.IssuedAt < member.Report.IssuedAt && !member.Report.IssuedAt.isEstimate()
	if hasLowerAsOf && !report.IssuedAt.isEstimate() && member.IsPositionContradicted && member.Report.ContestedAt != 0 {
		report.isDelayed = true // mayPrecede does not compare the as_of of a contested position, and must not apply its tolerance instead.
	}
	switch isCurrent := s.mergeReport(&member.Report, report); {
	case isCurrent, !hasMoved && !report.lacksAsOf && member.ContradictedAt != 0 && report.IssuedAt > member.ContradictedAt:
		member.IsPositionContradicted, member.ContradictedAt = false, 0
	case hasMoved:
		member.IsPositionContradicted = true
		member.ContradictedAt = cmp.Or(lastArrival, s.Stamp.Upper)
		if hasLowerAsOf && report.IssuedAt.isEstimate() {
			member.Report.ContestedAt = member.Report.NamedAt // An as_of above the stored one does not order a report after this estimate.
		}
	}
	if member.IsPositionContradicted {
		s.members.setDisputedZones(index, mergeDisputedZones(disputedZones, previousZones, member.Zones))
	}
	if hasMoved {
		member.MovedAt = s.Stamp.Upper
		s.endImmobilization(index, "the robot changed zone")
	}
	member.IsOffSite = member.IsOffSite && len(zones) == 0
}

// moveMember sets the zones of a member. If they differ from its earlier ones, it records that and returns true.
func (s *memberRegistry) moveMember(index memberset.Index, zones []string, caller string) (hasMoved bool) {
	previous := s.members.states[index].Zones
	s.members.setZones(index, zones)
	hasMoved = !slices.Equal(previous, s.members.states[index].Zones)
	if hasMoved {
		s.recordPosition(index, caller)
	}
	return hasMoved
}

// selectNamedMembers requires that batch has passed checkPositions.
func (s *memberRegistry) selectNamedMembers(batch *SetPositions) (named memberset.Set) {
	for name := range batch.Positions {
		index, _ := s.own.index.FindLatest(name)
		named.Add(index)
	}
	return named
}

func (s *memberRegistry) checkPositions(batch *SetPositions) *Error {
	for _, name := range slices.Sorted(maps.Keys(batch.Positions)) {
		if _, err := s.findMember("positions", name); err != nil {
			err.Code = Invalid
			return err
		}
		if err := s.checkZones("positions", name, batch.Positions[name]); err != nil {
			return err
		}
	}
	return nil
}

func (s *memberRegistry) checkZones(parameter, name string, zones []string) *Error {
	if len(zones) > MaxZonesPerMember {
		return errorf(Invalid, parameter, "position of %s has %d zones, more than the limit of %d", name, len(zones), MaxZonesPerMember)
	}
	if err := s.own.getRoster().CheckZonesDeclared(zones); err != nil {
		return errorf(Invalid, parameter, "position of %s: %v", name, err)
	}
	return nil
}

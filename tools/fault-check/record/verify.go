package record

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

const maxExampleCount = 8

// streamKey identifies the entries of one sender that one generation of an application got.
type streamKey struct {
	device, sender string
	generation     int
}

// machineKey identifies a robot or its clone.
type machineKey struct {
	device  string
	isClone bool
}

// Verifier has the indexed record, and the results. Lists keep the order of the record.
// A request takes effect at an unknown instant of its interval, so a rule reports only what is wrong for each of them.
type Verifier struct {
	clockSkew     time.Duration
	isBusyMachine bool

	publishes         []*Publish
	publishByKey      map[string]*Publish
	publishByID       map[string]*Publish
	publishesBySender map[string][]*Publish
	expiryByID        map[string]*Expiry
	observationsByID  map[string][]*Observation
	newSenders        []*NewSender

	handoffsByStream   map[streamKey][]*Handoff
	passedNotices      []*Handoff
	subscriptions      []*Subscription
	generationByDevice map[string]int
	probesByDevice     map[string][]*DiskProbe
	healthByDevice     map[string][]*Health
	incarnations       map[string][]*Incarnation

	closuresByZone    map[zoneKey][]*Closure
	clearances        []*Clearance
	answersByMachine  map[machineKey][]*ZoneAnswer
	positionsBySite   map[string][]*Positions
	immobilizations   map[string][]*Immobilization
	reportsBySource   map[string][]*Report
	motionsByDevice   map[string][]*Motion
	locationsByDevice map[string][]*Location
	siteAnswers       []*SiteAnswer

	measurementsByDevice map[string][]*Measurement
	parkingsByDevice     map[string][]*Parking
	offersByVersion      map[string][]*Offer
	eventsByReader       map[string][]*StreamEvent

	faults        []*Fault
	periodsByKind map[PeriodKind][]*Period

	caseCounts map[Rule]int
	violations map[Rule][]string
	// coverage counts the situations that the run has exercised.
	coverage map[string]int
}

// VerifyRecord applies every rule to events. clockSkew is the largest difference between the clocks that recorded them.
func VerifyRecord(events []Event, clockSkew time.Duration, isBusyMachine bool) *Verifier {
	v := &Verifier{clockSkew: clockSkew, isBusyMachine: isBusyMachine, publishByKey: map[string]*Publish{}, publishByID: map[string]*Publish{},
		expiryByID: map[string]*Expiry{}, generationByDevice: map[string]int{},
		caseCounts: map[Rule]int{}, violations: map[Rule][]string{}, coverage: map[string]int{}}
	for _, e := range events {
		v.indexMessageEvent(e)
		v.indexZoneEvent(e)
		v.indexOperationEvent(e)
	}
	for _, publishes := range v.publishesBySender {
		slices.SortStableFunc(publishes, func(a, b *Publish) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
	v.indexReports()
	v.checkHandoffs()
	v.checkReadiness()
	v.checkSenderLimit()
	v.checkHolds()
	v.checkClones()
	v.checkEventStreams()
	for _, e := range events {
		v.checkEvent(e)
	}
	return v
}

func (v *Verifier) checkEvent(e Event) {
	switch {
	case e.Publish != nil:
		v.checkPublish(e.Publish)
	case e.Replay != nil:
		v.checkReplay(e.Replay)
	case e.Clearance != nil && (!e.Clearance.IsStartEstimated || !v.isBusyMachine):
		v.checkClearance(e.Clearance)
	case e.ZoneAnswer != nil:
		v.checkZoneAnswer(e.ZoneAnswer)
	case e.ListedPosition != nil:
		v.checkListedPosition(e.ListedPosition)
	case e.Parking != nil:
		v.checkParking(e.Parking)
	case e.ArtifactStatus != nil:
		v.checkArtifactStatus(e.ArtifactStatus)
	case e.GatedRead != nil:
		v.checkGatedRead(e.GatedRead)
	case e.Closure != nil && e.Closure.StaleReleaseCode != 0 && !v.mayBeLost(Interval{e.Closure.Close.Start, e.Closure.Release.Start}):
		v.expectRule("stale_release", e.Closure.StaleReleaseCode == 412, "%+v", e.Closure)
	case e.Transfer != nil:
		v.expectRule("transfer", slices.Equal(e.Transfer.ActiveSites, []string{e.Transfer.Destination}), "%+v", e.Transfer)
	case e.Comparison != nil:
		v.expectRule(e.Comparison.Rule, slices.Contains(e.Comparison.Expected, e.Comparison.Actual), "%+v", e.Comparison)
	case e.SocketQueue != nil: // Linux charges a datagram up to about six times its length.
		v.expectRule("socket_queue", e.SocketQueue.DropCount == 0 && e.SocketQueue.QueuedBytes <= 6*FindMember(e.SocketQueue.Node).getBufferBytes(), "%+v", e.SocketQueue)
	case e.Fault != nil:
		v.expectRule("no_exit", e.Fault.Action != ActionExit, "%+v", e.Fault)
	}
}

// appendByKey adds value to a table of lists, which it creates if that is nil.
func appendByKey[K comparable, V any](table *map[K][]V, key K, value V) {
	if *table == nil {
		*table = map[K][]V{}
	}
	(*table)[key] = append((*table)[key], value)
}

func (v *Verifier) indexMessageEvent(e Event) {
	switch {
	case e.Publish != nil:
		v.publishes, v.publishByKey[e.Publish.Key] = append(v.publishes, e.Publish), e.Publish
		if e.Publish.ID != "" {
			v.publishByID[e.Publish.ID] = e.Publish
			appendByKey(&v.publishesBySender, e.Publish.Sender, e.Publish)
		}
	case e.Expiry != nil:
		v.expiryByID[e.Expiry.ID] = e.Expiry
	case e.Observation != nil:
		appendByKey(&v.observationsByID, e.Observation.ID, e.Observation)
	case e.NewSender != nil:
		v.newSenders = append(v.newSenders, e.NewSender)
	case e.Handoff != nil && e.Handoff.GapReason == "passed":
		v.passedNotices = append(v.passedNotices, e.Handoff)
	case e.Handoff != nil && !isUnrecordedSender(e.Handoff.Sender):
		appendByKey(&v.handoffsByStream, streamKey{e.Handoff.Device, e.Handoff.Sender, e.Handoff.Generation}, e.Handoff)
	case e.Subscription != nil:
		v.subscriptions, v.generationByDevice[e.Subscription.Device] = append(v.subscriptions, e.Subscription), e.Subscription.Generation
	case e.DiskProbe != nil:
		appendByKey(&v.probesByDevice, e.DiskProbe.Device, e.DiskProbe)
	case e.Health != nil:
		appendByKey(&v.healthByDevice, e.Health.Device, e.Health)
	case e.Incarnation != nil:
		appendByKey(&v.incarnations, e.Incarnation.Device, e.Incarnation)
	case e.Period != nil:
		appendByKey(&v.periodsByKind, e.Period.Kind, e.Period)
	case e.Fault != nil:
		v.faults = append(v.faults, e.Fault)
		v.coverage[fmt.Sprintf("fault %s %s", e.Fault.Action, FindMember(e.Fault.Node).Class)]++
		if e.Fault.Action == ActionReset {
			v.generationByDevice[e.Fault.Node]++
		}
	}
}

func (v *Verifier) indexZoneEvent(e Event) {
	switch {
	case e.Closure != nil:
		appendByKey(&v.closuresByZone, zoneKey{e.Closure.Site, e.Closure.Zone}, e.Closure)
	case e.Clearance != nil:
		v.clearances = append(v.clearances, e.Clearance)
	case e.ZoneAnswer != nil:
		appendByKey(&v.answersByMachine, machineKey{e.ZoneAnswer.Device, e.ZoneAnswer.IsClone}, e.ZoneAnswer)
	case e.Positions != nil:
		appendByKey(&v.positionsBySite, e.Positions.Site, e.Positions)
	case e.Immobilization != nil:
		appendByKey(&v.immobilizations, e.Immobilization.Device, e.Immobilization)
	case e.Report != nil:
		appendByKey(&v.reportsBySource, e.Report.Source, e.Report)
	case e.Motion != nil:
		appendByKey(&v.motionsByDevice, e.Motion.Device, e.Motion)
	case e.Location != nil:
		appendByKey(&v.locationsByDevice, e.Location.Device, e.Location)
	case e.SiteAnswer != nil:
		v.siteAnswers = append(v.siteAnswers, e.SiteAnswer)
	}
}

func (v *Verifier) indexOperationEvent(e Event) {
	switch {
	case e.Measurement != nil:
		appendByKey(&v.measurementsByDevice, e.Measurement.Device, e.Measurement)
	case e.Parking != nil:
		appendByKey(&v.parkingsByDevice, e.Parking.Device, e.Parking)
	case e.Offer != nil:
		appendByKey(&v.offersByVersion, e.Offer.Version, e.Offer)
	case e.StreamEvent != nil:
		appendByKey(&v.eventsByReader, e.StreamEvent.Reader, e.StreamEvent)
	}
}

func (v *Verifier) expectRule(name Rule, holds bool, format string, arguments ...any) {
	v.caseCounts[name]++
	if !holds {
		v.violations[name] = append(v.violations[name], fmt.Sprintf(format, arguments...))
	}
}

// hasLostDisk reports whether device was wiped or restored in period.
func (v *Verifier) hasLostDisk(device string, period Interval) bool {
	return slices.ContainsFunc(v.faults, func(f *Fault) bool { return f.Node == device && f.Action.LosesDisk() && f.overlaps(period) })
}

// PrintReport reports whether no rule is violated, and each of requiredRules has a case.
// On a busy machine it disregards timedRules, and only needs a case for most of requiredRules.
func (v *Verifier) PrintReport(output io.Writer, requiredRules []Rule) bool {
	for _, situation := range slices.Sorted(maps.Keys(v.coverage)) {
		fmt.Fprintf(output, "%-44s %8d\n", situation, v.coverage[situation])
	}
	isPassed, missingCount := true, 0
	for _, name := range listAllRules() {
		if v.caseCounts[name] == 0 && !slices.Contains(requiredRules, name) {
			continue
		}
		violations, isDisregarded := v.violations[name], v.isBusyMachine && slices.Contains(timedRules, name)
		fmt.Fprintf(output, "%-22s %9d cases %7d violations%s\n", name, v.caseCounts[name], len(violations), map[bool]string{true: " (not asserted)"}[isDisregarded])
		for _, example := range violations[:min(len(violations), maxExampleCount)] {
			fmt.Fprintf(output, "    %.900s\n", example)
		}
		if v.caseCounts[name] == 0 {
			missingCount++
		}
		isPassed = isPassed && (len(violations) == 0 || isDisregarded)
	}
	return isPassed && (missingCount == 0 || v.isBusyMachine && 2*missingCount < len(requiredRules))
}

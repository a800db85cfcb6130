package relayrole

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
)

// maxOpenAnswerCount bounds the answers to challenges that wait for a leader.
const maxOpenAnswerCount = 64

// registrar implements replication.Registrar. From its reports the ledger learns which starts run.
type registrar struct {
	callLedger func(now monotonic.Time, site string, request *protocol.Request, respond func(*protocol.Response)) (cancel func())
	site       string
	timer      monotonic.PeriodicTimer
	// since precedes, in ledger time, the packets of the current period of sightings, and nextSince those of the next.
	since, nextSince protocol.Time
	// periods has the ended periods that are neither answered by a leader nor in the unanswered report.
	periods     []protocol.SightingPeriod
	isReportDue bool
	// hasReportFailed describes the last response.
	hasReportFailed bool
	// hasNewRegistration brings the next report forward, because the leader times its answer from the last sighting of the former start.
	hasNewRegistration bool
	// cancelReport is set while a report waits for its response.
	cancelReport func()
	clocks       deviceClocks
	// cancelWatch is set while the leader's challenges are watched. Responses wait in unreadTime and unreadChallenges until Advance dates them.
	cancelWatch      func()
	unreadTime       protocol.Time
	unreadChallenges []*protocol.ClockChallenge
	// cancelAnswers has the reports that answer challenges, oldest first.
	cancelAnswers []func()
	// delayedRejections answer refused machines in the next period, because a device repeats its request at once.
	delayedRejections []func()
	// incompleteStarts are from the last answer, until CollectCapabilities has made them the capabilities of the next report.
	incompleteStarts []receipt.Start
	capabilities     []protocol.StartCapabilities
}

func (r *registrar) Register(now monotonic.Time, registration relay.Registration, respond func(wire.Registered)) (cancel func()) {
	operation := &protocol.Register{
		Member: registration.Member, Nonce: registration.Nonce, Expected: registration.Expected,
		Capabilities: *registration.Capabilities, Resolved: registration.Resolved,
	}
	isCancelled := false
	r.hasNewRegistration = true
	cancelCall := r.callLedger(now, r.site, &protocol.Request{Operation: operation}, func(response *protocol.Response) {
		if response.Registered != nil {
			respond(*response.Registered)
		} else if err := response.Err; err != nil && (err.Code == protocol.Unavailable || err.Code == protocol.Overloaded) {
			// A rejection makes the device repeat its request.
			respond(wire.Registered{Incarnation: registration.Expected})
		} else if err != nil && err.Parameter == protocol.MachineParameter {
			r.delayedRejections = append(r.delayedRejections, func() {
				if !isCancelled {
					respond(wire.Registered{Incarnation: registration.Expected})
				}
			})
		}
	})
	return func() {
		isCancelled = true
		cancelCall()
	}
}

func (r *registrar) CollectCapabilities(findCapabilities func(receipt.Start) *identity.Capabilities) {
	for _, start := range r.incompleteStarts {
		if found := findCapabilities(start); found != nil {
			r.capabilities = append(r.capabilities, protocol.StartCapabilities{Member: start.Member, Incarnation: start.Incarnation, Capabilities: *found})
		}
	}
	r.incompleteStarts = nil
}

func (r *registrar) ReportStarts(now monotonic.Time, isUrgent bool, takeStarts func() []receipt.Start) {
	if r.timer.IsDue(now, protocol.StartReportInterval) {
		// After a pause the socket has old packets, so without a response the date stays one period behind.
		r.beginPeriod(r.nextSince, takeStarts())
		r.nextSince, r.isReportDue = r.nextSince.Add(minLedgerTimePerPeriod), true
		rejections := r.delayedRejections
		r.delayedRejections = nil
		for _, reject := range rejections {
			reject()
		}
	} else if (isUrgent || r.hasNewRegistration) && r.cancelReport == nil && (len(r.periods) == 0 || !r.hasReportFailed) {
		// While reports fail, further periods would displace the unanswered ones.
		r.beginPeriod(r.since, takeStarts())
		r.isReportDue = true
	}
	if r.cancelReport != nil || !r.isReportDue {
		return
	}
	report := &protocol.StartReport{Periods: r.periods}
	report.Capabilities, r.capabilities = r.capabilities, nil
	r.clocks.takeSamples(now, report, r.since)
	r.periods, r.isReportDue, r.hasNewRegistration = nil, false, false
	isAnswered := false
	cancel := r.callLedger(now, r.site, &protocol.Request{Operation: report}, func(response *protocol.Response) {
		isAnswered, r.cancelReport = true, nil
		r.incompleteStarts = response.IncompleteStarts
		if r.hasReportFailed = response.Time == (protocol.Time{}); r.hasReportFailed {
			r.periods = slices.Concat(report.Periods, r.periods)
			return
		}
		r.nextSince, r.unreadTime = response.Time, response.Time
		r.beginPeriod(response.Time, takeStarts())
	})
	if !isAnswered {
		r.cancelReport = cancel
	}
}

// beginPeriod ends the current period, in which starts were heard.
func (r *registrar) beginPeriod(since protocol.Time, starts []receipt.Start) {
	if len(starts) > 0 {
		r.periods = append(r.periods, protocol.SightingPeriod{Since: r.since, Starts: starts})
	}
	r.since = since
	r.periods = r.periods[max(len(r.periods)-protocol.MaxSightingPeriodCount, 0):]
}

// watchChallenges follows each answer of a leader, and so also replaces a stream that an error has ended.
func (r *registrar) watchChallenges(now monotonic.Time) {
	if r.cancelWatch != nil {
		return
	}
	isEnded := false
	cancel := r.callLedger(now, r.site, &protocol.Request{Operation: &protocol.WatchClockChallenges{}}, func(response *protocol.Response) {
		if response.Challenge != nil {
			r.unreadChallenges = append(r.unreadChallenges, response.Challenge)
		}
		if !response.More {
			isEnded, r.cancelWatch = true, nil
		}
	})
	if !isEnded {
		r.cancelWatch = cancel
	}
}

// Advance answers the leader's challenges. It reports whether it has made a call.
func (r *registrar) Advance(now monotonic.Time) (hasCalled bool) {
	if r.unreadTime != (protocol.Time{}) {
		hasCalled = r.cancelWatch == nil
		r.watchChallenges(now)
		r.clocks.recordReading(now, r.unreadTime)
	}
	for _, challenge := range r.unreadChallenges {
		r.clocks.recordChallenge(now, challenge)
	}
	r.unreadTime, r.unreadChallenges = protocol.Time{}, nil
	r.clocks.answerChallenges(now, func(report *protocol.StartReport) {
		if len(r.cancelAnswers) == maxOpenAnswerCount {
			r.cancelAnswers[0]()
			r.cancelAnswers = slices.Delete(r.cancelAnswers, 0, 1)
		}
		r.cancelAnswers = append(r.cancelAnswers, r.callLedger(now, r.site, &protocol.Request{Operation: report}, func(*protocol.Response) {}))
		hasCalled = true
	})
	return hasCalled
}

func (r *registrar) Close() {
	for _, cancel := range r.cancelAnswers {
		cancel()
	}
	if r.cancelWatch != nil {
		r.cancelWatch()
	}
	if r.cancelReport != nil {
		r.cancelReport()
	}
}

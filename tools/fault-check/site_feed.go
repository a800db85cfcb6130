package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// keptReportCount is about 5 s of both feeds.
const keptReportCount = 100

// feed follows docs/concepts/positions.md: it takes a ticket, measures, and reports all its robots. It abandons a request that times out.
type feed struct {
	*site
	source string
	// reporter is the robot that reports itself through its node, if the feed has only that one.
	reporter *robot
	// echoesTicket gives a report the ticket of the previous answer. Otherwise the feed fetches one for each report.
	echoesTicket                  bool
	silentUntil                   atomic.Int64
	ticket                        string
	ticketAt, lookaheadChangeTime record.Timestamp
	lookahead                     time.Duration
}

type sentReport struct {
	client.Positions
	ticketAt record.Timestamp
	reporter *robot
}

// ownPosition is the body of PUT /v1/position.
type ownPosition struct {
	AsOf      string           `json:"as_of"`
	Zones     []string         `json:"zones"`
	TTL       *client.TTL      `json:"ttl"`
	Lookahead *client.Duration `json:"lookahead,omitempty"`
}

func (s *site) sendReport(ctx context.Context, sent sentReport) response {
	if len(sent.Positions.Positions) > 0 {
		s.writeEvent(record.Event{Report: &record.Report{SentAt: record.GetTime(), TicketAt: sent.ticketAt, Source: sent.Source}})
	}
	if sent.reporter == nil {
		return s.sendOnce(ctx, call{method: http.MethodPut, path: sitePath + "/positions", body: sent.Positions})
	}
	var body any
	if zones, isMeasured := sent.Positions.Positions[sent.reporter.Name]; isMeasured {
		body = ownPosition{sent.AsOf, zones, sent.TTL, sent.Lookahead}
	}
	ctx, cancel := context.WithTimeout(ctx, firstAttemptTimeout)
	defer cancel()
	return sent.reporter.sendRequest(ctx, http.MethodPut, "/v1/position", body)
}

// exchangeTicket sends positions, keeps the ticket of the answer, and reports whether they are committed.
func (f *feed) exchangeTicket(ctx context.Context, positions client.Positions) bool {
	answer := f.sendReport(ctx, sentReport{positions, f.ticketAt, f.reporter})
	if ticket := decodeBody[client.PositionsResult](answer).LedgerTime; ticket != "" {
		f.ticket, f.ticketAt = ticket, answer.End
	}
	return answer.code == http.StatusOK
}

func (f *feed) reportPositions(ctx context.Context) {
	sleepFor(ctx, max(100*time.Millisecond, record.Timestamp(f.silentUntil.Load())-record.GetTime()))
	if (!f.echoesTicket || f.ticket == "") && !f.exchangeTicket(ctx, client.Positions{Positions: map[string][]string{}}) {
		return
	}
	ttl, lookahead, start := record.ParametersBySite[record.FailingSite].PositionTTL, f.chooseLookahead(), record.GetTime()
	positions, numbers := client.Positions{Positions: map[string][]string{}, Source: f.source, AsOf: f.ticket, TTL: (*client.TTL)(&ttl)}, map[*robot]int{}
	if lookahead > 0 {
		positions.Lookahead = (*client.Duration)(&lookahead)
	}
	ticketAt := f.ticketAt
	for _, r := range f.listRobots() {
		if r.source == f.source && !r.isUnreported.Load() {
			r.mutex.Lock()
			positions.Positions[r.Name], numbers[r] = r.announcedZones, r.announcementCount
			if lookahead > 0 {
				r.lookaheadEnd = max(r.lookaheadEnd, ticketAt+ttl+lookahead)
			}
			r.mutex.Unlock()
		}
	}
	f.listMutex.Lock()
	f.sentReports = append(f.sentReports[max(0, len(f.sentReports)-keptReportCount):], sentReport{positions, f.ticketAt, f.reporter})
	f.listMutex.Unlock()
	// Sometimes the first copy that arrives, if any, is that of replayReport.
	isCommitted := rand.IntN(50) > 0 && f.exchangeTicket(ctx, positions)
	for r, number := range numbers {
		if f.profile == record.ProfileOperations {
			f.writeEvent(record.Event{Measurement: &record.Measurement{Interval: record.EndInterval(start), Device: r.Name, Zones: positions.Positions[r.Name],
				TicketAt: ticketAt, Lookahead: lookahead, IsCommitted: isCommitted}})
		}
		if isCommitted {
			r.mutex.Lock()
			r.confirmedNumber = number
			r.mutex.Unlock()
		}
	}
}

// chooseLookahead changes every 4 s, in ProfileOperations. The shortest sufficient value is 1,428 ms.
func (f *feed) chooseLookahead() time.Duration {
	if f.profile != record.ProfileOperations {
		return 0
	}
	if now := record.GetTime(); now >= f.lookaheadChangeTime {
		f.lookahead, f.lookaheadChangeTime = time.Duration(drawElement([]int{0, 1420, 1420, 1430, 1430, 1430}))*time.Millisecond, now+4*time.Second
	}
	return f.lookahead
}

// replayReport sends an old position report, as a proxy or a paused gateway does, and reads the positions at once.
func (s *site) replayReport(ctx context.Context) {
	sleepFor(ctx, 500*time.Millisecond)
	s.listMutex.Lock()
	reports := s.sentReports
	s.listMutex.Unlock()
	if len(reports) == 0 {
		return
	}
	s.sendReport(ctx, drawElement(reports))
	answer := s.sendOnce(ctx, newRead("/v1/members?selector=site=%s,zone%%20in%%20(%s)", record.FailingSite, strings.Join(record.SiteZones, ",")))
	for _, listed := range decodeBody[client.MemberList](answer).Members {
		if !listed.PositionLapsed {
			s.writeEvent(record.Event{ListedPosition: &record.ListedPosition{Interval: answer.Interval, Device: listed.Name, Zones: listed.Zones}})
		}
	}
}

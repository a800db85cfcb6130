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
	// echoesTicket gives a report the ticket of the previous answer. Otherwise the feed fetches one for each report.
	echoesTicket bool
	silentUntil  atomic.Int64
	ticket       string
	ticketAt     record.Timestamp
}

type sentReport struct {
	client.Positions
	ticketAt record.Timestamp
}

func (s *site) sendReport(ctx context.Context, sent sentReport) response {
	if len(sent.Positions.Positions) > 0 {
		s.writeEvent(record.Event{Report: &record.Report{SentAt: record.GetTime(), TicketAt: sent.ticketAt, Source: sent.Source}})
	}
	return s.sendOnce(ctx, call{method: http.MethodPut, path: sitePath + "/positions", body: sent.Positions})
}

// exchangeTicket sends positions, keeps the ticket of the answer, and reports whether they are committed.
func (f *feed) exchangeTicket(ctx context.Context, positions client.Positions) bool {
	answer := f.sendReport(ctx, sentReport{positions, f.ticketAt})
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
	ttl, numbers := client.TTL(record.ParametersBySite[record.FailingSite].PositionTTL), map[*robot]int{}
	positions := client.Positions{Positions: map[string][]string{}, Source: f.source, AsOf: f.ticket, TTL: &ttl}
	for _, r := range f.listRobots() {
		if r.source == f.source {
			r.mutex.Lock()
			positions.Positions[r.Name], numbers[r] = r.announcedZones, r.announcementCount
			r.mutex.Unlock()
		}
	}
	f.listMutex.Lock()
	f.sentReports = append(f.sentReports[max(0, len(f.sentReports)-keptReportCount):], sentReport{positions, f.ticketAt})
	f.listMutex.Unlock()
	// Sometimes the first copy that arrives, if any, is that of replayReport.
	if rand.IntN(50) > 0 && f.exchangeTicket(ctx, positions) {
		for r, number := range numbers {
			r.mutex.Lock()
			r.confirmedNumber = number
			r.mutex.Unlock()
		}
	}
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

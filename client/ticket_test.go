package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func refuseTicket(statusCode int, next string) http.HandlerFunc {
	return respondWith(statusCode, fmt.Sprintf(`{"detail": "refused", "final": %t, "ticket": %q}`, statusCode != http.StatusPreconditionRequired, next))
}

// ticketLog records the TicketHeader of each change, and "get" for each request for a ticket.
type ticketLog struct {
	mutex   sync.Mutex
	tickets []string
}

// startTicketGateways returns a client without a ticket. The gateways issue "s00~new", and pass changes to handleChange.
func startTicketGateways(t *testing.T, handleChange func(ticket string) http.HandlerFunc) (*Client, *ticketLog) {
	log := &ticketLog{}
	client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
		ticket := request.Header.Get(TicketHeader)
		if strings.HasSuffix(request.URL.Path, "/ticket") {
			ticket = "get"
		}
		log.mutex.Lock()
		log.tickets = append(log.tickets, ticket)
		log.mutex.Unlock()
		if ticket != "get" {
			handleChange(ticket)(writer, request)
			return
		}
		writer.Header().Set(TicketHeader, "s00~new")
		respondWith(http.StatusOK, `{"ticket": "s00~new"}`)(writer, request)
	})
	clear(client.tickets.bySite)
	return client, log
}

func (l *ticketLog) expectTickets(t *testing.T, expected ...string) {
	t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Equal(l.tickets, expected) {
		t.Errorf("the requests have the tickets %q, expected %q", l.tickets, expected)
	}
	l.tickets = nil
}

func acceptChange(string) http.HandlerFunc { return respondWith(http.StatusOK, `{}`) }

func delayHandler(delay time.Duration, handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(delay)
		handler(writer, request)
	}
}

func TestOnlyTheFirstUrgentChangeWaitsForATicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, log := startTicketGateways(t, acceptChange)
		closure := Publication{Sender: "s00/a", Priority: "safety"}
		_, closeErr := client.CloseZone(t.Context(), Closure{Site: "s00", Zone: "z0", Holder: "door"})
		_, firstErr := client.Publish(t.Context(), closure)
		time.Sleep(time.Hour)
		_, secondErr := client.Publish(t.Context(), closure)
		if err := errors.Join(closeErr, firstErr, secondErr); err != nil {
			t.Fatal(err)
		}
		log.expectTickets(t, "get", "s00~new", "s00~new", "s00~new")
	})
}

func TestConcurrentPublishesShareOneRecentTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, log := startTicketGateways(t, acceptChange)
		for range 2 {
			var publishes sync.WaitGroup
			for range 3 {
				publishes.Go(func() {
					if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); err != nil {
						t.Error(err)
					}
				})
			}
			publishes.Wait()
			log.expectTickets(t, "get", "s00~new", "s00~new", "s00~new")
			time.Sleep(maxPublishTicketAge)
		}
	})
}

func TestPublishGetsANewTicketOnlyIfNoCopyCanBePurged(t *testing.T) {
	// After 600 ms, a second copy is on its way.
	for delay, isRepeated := range map[time.Duration]bool{0: true, 600 * time.Millisecond: true, maxUnpurgedCallAge: false} {
		synctest.Test(t, func(t *testing.T) {
			client, _ := startTicketGateways(t, func(ticket string) http.HandlerFunc {
				if ticket == "s00~newer" {
					return acceptChange(ticket)
				}
				return delayHandler(delay, refuseTicket(http.StatusGone, "s00~newer"))
			})
			if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); (err == nil) != isRepeated || err != nil && !errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("after a refusal that took %v, the error is %v", delay, err)
			}
			time.Sleep(delay)
		})
	}
}

func TestPublishGetsNoNewTicketAfterItsRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 10 * time.Millisecond
		client, log := startTicketGateways(t, func(string) http.HandlerFunc {
			return delayHandler(retention, refuseTicket(http.StatusGone, "s00~newer"))
		})
		if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", Retention: retention}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected ErrOutcomeUnknown", err)
		}
		log.expectTickets(t, "get", "s00~new")
	})
}

func TestOvertakenChangeIsRepeatedUnlessItIsAStatementOrARemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, log := startTicketGateways(t, func(ticket string) http.HandlerFunc {
			return map[string]http.HandlerFunc{
				FetchTicket: refuseTicket(http.StatusPreconditionRequired, "first"),
				"first":     refuseTicket(http.StatusPreconditionFailed, "second"),
				"second":    acceptChange(ticket),
			}[ticket]
		})
		if _, err := client.ParkMember(t.Context(), "r0", "repair"); err != nil {
			t.Error(err)
		}
		log.expectTickets(t, FetchTicket, "first", "second")
		// A repetition would remove a robot that has taken the name meanwhile.
		if _, err := client.RemoveMemberOffSite(t.Context(), "r0"); GetStatusCode(err) != http.StatusPreconditionFailed || errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error of the removal is %v, expected a definite one with status 412", err)
		}
		log.expectTickets(t, FetchTicket, "first")
		_, err := client.ImmobilizeMember(t.Context(), "r0", Immobilization{Duration: Duration(time.Hour)})
		if GetStatusCode(err) != http.StatusPreconditionFailed || errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected a definite one with status 412", err)
		}
		log.expectTickets(t, FetchTicket, "first")
	})
}

func TestChangeThatIsAlwaysOvertakenEndsWithTheLedgersRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := startTicketGateways(t, func(string) http.HandlerFunc {
			return delayHandler(20*time.Millisecond, refuseTicket(http.StatusPreconditionFailed, "next"))
		})
		if _, err := client.UnparkMember(t.Context(), "r0"); GetStatusCode(err) != http.StatusPreconditionFailed || errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected a definite one with status 412", err)
		}
	})
}

func TestChangeWhoseTicketIsLostHasAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, log := startTicketGateways(t, func(ticket string) http.HandlerFunc {
			if ticket == FetchTicket {
				return refuseTicket(http.StatusPreconditionRequired, "first")
			}
			return refuseTicket(http.StatusGone, "second")
		})
		if _, err := client.EnrollMember(t.Context(), "s00", Enrollment{Name: "r0"}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected ErrOutcomeUnknown", err)
		}
		log.expectTickets(t, FetchTicket, "first")
	})
}

func TestStatementWhoseTicketIsLateIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := startTicketGateways(t, func(ticket string) http.HandlerFunc {
			if ticket != FetchTicket {
				t.Errorf("the statement was sent with the ticket %q", ticket)
			}
			return delayHandler(MaxStatementAge+time.Millisecond, refuseTicket(http.StatusPreconditionRequired, "late"))
		})
		_, err := client.ImmobilizeMember(t.Context(), "r0", Immobilization{Duration: Duration(time.Hour)})
		if !errors.Is(err, ErrStatementTooOld) || errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected only ErrStatementTooOld", err)
		}
		time.Sleep(2 * MaxStatementAge)
	})
}

func TestStatementCarriesTheDelayOfItsTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ages []string
		client, _ := startTicketGateways(t, func(ticket string) http.HandlerFunc {
			if ticket == FetchTicket {
				return delayHandler(400*time.Millisecond, refuseTicket(http.StatusPreconditionRequired, "late"))
			}
			return func(writer http.ResponseWriter, request *http.Request) {
				ages = append(ages, request.Header.Get(StatementAgeHeader))
				respondWith(http.StatusOK, "{}")(writer, request)
			}
		})
		_, err := client.ImmobilizeMember(t.Context(), "r0", Immobilization{Duration: Duration(time.Hour)})
		err = errors.Join(err, client.SetPositions(t.Context(), "s00", Positions{StatementAge: time.Second}))
		if expected := []string{"300ms", "900ms"}; err != nil || !slices.Equal(ages, expected) {
			t.Errorf("the ages are %q with the error %v, expected %q", ages, err, expected)
		}
		time.Sleep(time.Second)
	})
}

func TestPositionsAreMeasuredAfterTheirTicketAndNeverGetAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentAsOf []string
		client, log := startTicketGateways(t, func(string) http.HandlerFunc {
			return func(writer http.ResponseWriter, request *http.Request) {
				var report Positions
				if err := json.NewDecoder(request.Body).Decode(&report); err != nil {
					t.Error(err)
				}
				sentAsOf = append(sentAsOf, report.AsOf)
				refuseTicket(http.StatusPreconditionRequired, "s00~later")(writer, request)
			}
		})
		report := Positions{Positions: map[string][]string{"r0": {"z0"}}}
		_, measureErr := client.MeasurePositions(t.Context(), "s00", func(context.Context) (Positions, error) {
			log.expectTickets(t, "get")
			return report, nil
		})
		for _, err := range []error{measureErr, client.SetPositions(t.Context(), "s00", report)} {
			if GetStatusCode(err) != http.StatusPreconditionRequired {
				t.Errorf("error is %v, expected status 428", err)
			}
		}
		if !slices.Equal(sentAsOf, []string{"s00~new", ""}) {
			t.Errorf("the reports have as_of %q", sentAsOf)
		}
		log.expectTickets(t, "", "")
	})
}

func TestPutAndWithdrawalOfAnImmobilizationHaveTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, log := startTicketGateways(t, acceptChange)
		_, putErr := client.PutVersion(t.Context(), "s00/map", "v1", "", nil)
		_, withdrawalErr := client.ImmobilizeMember(t.Context(), "r0", Immobilization{})
		if err := errors.Join(putErr, withdrawalErr); err != nil {
			t.Fatal(err)
		}
		log.expectTickets(t, "get", "s00~new", FetchTicket)
	})
}

func TestReleaseContinuesAfterALate410ButNoRejectionDecidesIt(t *testing.T) {
	for _, isAccepted := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			client, _ := startTicketGateways(t, func(ticket string) http.HandlerFunc {
				if ticket != "s00~newer" {
					return delayHandler(maxUnpurgedCallAge, refuseTicket(http.StatusGone, "s00~newer"))
				} else if isAccepted {
					return acceptChange(ticket)
				}
				return respondWith(http.StatusPreconditionFailed, `{"detail": "no closure", "final": true}`)
			})
			err := client.ReleaseZone(t.Context(), Release{Site: "s00", Zone: "z0", Holder: "door", ClosureID: "1"})
			if isAccepted && err != nil || !isAccepted && !errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("error is %v, although the second attempt has isAccepted=%t", err, isAccepted)
			}
		})
	}
}

func TestDelayedPublishGetsANewTicketIfTheLedgerRemembersItsWholeAge(t *testing.T) {
	for rememberedMillis, isRepeated := range map[int]bool{1000: false, 60_000: true} {
		synctest.Test(t, func(t *testing.T) {
			client, _ := startTicketGateways(t, func(ticket string) http.HandlerFunc {
				if ticket == "s00~newer" {
					return acceptChange(ticket)
				}
				body := fmt.Sprintf(`{"detail": "gone", "final": true, "ticket": "s00~newer", "remembered_for_ms": %d}`, rememberedMillis)
				return delayHandler(2*time.Second, respondWith(http.StatusGone, body))
			})
			if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); isRepeated && err != nil || !isRepeated && !errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("with remembered_for_ms=%d, error is %v", rememberedMillis, err)
			}
		})
	}
}

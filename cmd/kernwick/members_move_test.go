package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

func TestDelayedMoveMakesNoPositionFresh(t *testing.T) {
	const name, delay = "s00-robot-0000", client.MaxStatementAge
	o := startOperator(t)
	target, err := url.Parse(o.URLs[0])
	o.requireNoError(err)
	moveAfterDelay := func(delayedMethod string, exitCode int, expectedText string) *client.Member {
		proxy, delayOnce := httputil.NewSingleHostReverseProxy(target), sync.OnceFunc(func() { time.Sleep(delay) })
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == delayedMethod {
				delayOnce()
			}
			proxy.ServeHTTP(writer, request)
		}))
		defer server.Close()
		o.runCommand("members move "+name+" --zone z02 --ttl "+delay.String()+" --api "+server.URL, exitCode, expectedText)
		member, err := o.Client.GetMember(t.Context(), name)
		o.requireNoError(err)
		return member
	}
	if member := moveAfterDelay(http.MethodGet, 1, "was not moved"); slices.Contains(member.Zones, "z02") {
		t.Errorf("the robot is in %v after a delay of %s before the ticket", member.Zones, delay)
	}
	if member := moveAfterDelay(http.MethodPut, 0, "has lapsed"); !member.PositionLapsed {
		t.Errorf("the position is valid after a delay of %s", delay)
	}
}

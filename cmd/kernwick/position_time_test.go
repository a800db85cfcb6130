package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"
)

func TestMoveCountsItsTTLFromTheStartOfTheCommand(t *testing.T) {
	const name, ttl = "s00-robot-0000", 3 * time.Second
	o := startOperator(t)
	target, err := url.Parse(o.URLs[0])
	o.requireNoError(err)
	proxy, delayOnce := httputil.NewSingleHostReverseProxy(target), sync.OnceFunc(func() { time.Sleep(ttl) })
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		delayOnce()
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	o.runCommand("members move "+name+" --zone z01 --ttl "+ttl.String()+" --api "+server.URL, 0, "has lapsed")
	member, err := o.Client.GetMember(t.Context(), name)
	o.requireNoError(err)
	if !member.PositionLapsed {
		t.Errorf("the position is valid after a delay of %s", ttl)
	}
}

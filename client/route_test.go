package client

import (
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// startVirtualBalancer returns a client with one address, whose requests handler gets.
func startVirtualBalancer(t *testing.T, handler http.HandlerFunc) *Client {
	client := startVirtualGateways(t, handler)
	client.routes = client.buildRoutes([]string{"http://" + firstGateway}, nil)
	return client
}

func TestCallThroughOneAddressFailsOverWithinTwoSeconds(t *testing.T) {
	// A balancer with other traffic may select the paused gateway several times in succession.
	for silentCount := range int64(minRouteCount + 1) {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			client := startVirtualBalancer(t, func(writer http.ResponseWriter, request *http.Request) {
				if requestCount.Add(1) <= silentCount {
					staySilent(writer, request)
				}
				fmt.Fprint(writer, `{}`)
			})
			startedAt := time.Now()
			if _, err := client.CloseZone(t.Context(), Closure{Site: "s00", Zone: "z01", Holder: "door"}); err != nil || time.Since(startedAt) > 2*time.Second {
				t.Errorf("with %d silent attempts, error is %v after %s", silentCount, err, time.Since(startedAt))
			}
		})
	}
}

func TestSlowGatewayBehindOneAddressAnswersTheFirstAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency, maxRequestCount = 10 * time.Second, 8
		var requestCount atomic.Int64
		client := startVirtualBalancer(t, func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			sleepUnlessDone(request.Context(), latency)
			fmt.Fprint(writer, `{}`)
		})
		startedAt := time.Now()
		_, err := client.CloseZone(t.Context(), Closure{Site: "s00", Zone: "z01", Holder: "door"})
		if elapsed := time.Since(startedAt); err != nil || elapsed != latency || requestCount.Load() > maxRequestCount {
			t.Errorf("error is %v after %s and %d requests, expected nil after %s and at most %d",
				err, elapsed, requestCount.Load(), latency, maxRequestCount)
		}
	})
}

func TestStreamsPassAProxyWithoutHTTP2(t *testing.T) {
	const events = "event: status\ndata: {\"outcome\": \"complete\"}\n\n"
	for _, isSecure := range []bool{false, true} {
		server := httptest.NewUnstartedServer(answerAsGateway(respondWith(http.StatusOK, events)))
		config := Config{RootCAs: x509.NewCertPool()}
		if isSecure {
			server.StartTLS()
			config.RootCAs.AddCert(server.Certificate())
		} else {
			server.Start()
		}
		t.Cleanup(server.Close)
		config.Addresses = []string{server.URL}
		client, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		if status, err := client.Wait(t.Context(), "m1", "", time.Minute); err != nil || status.Outcome != OutcomeComplete {
			t.Errorf("status from %s is %+v with error %v, expected complete", server.URL, status, err)
		}
	}
}

func TestRecoveryIsSentOnceAndNotToAPausedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recoveryCount atomic.Int64
		client := startVirtualBalancer(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				recoveryCount.Add(1)
			}
			if request.Header.Get(RouteHeader) == "0" {
				staySilent(writer, request)
			}
			fmt.Fprint(writer, `{}`)
		})
		startedAt := time.Now()
		_, err := client.RecoverSiteWithReport(t.Context(), "s00")
		if elapsed := time.Since(startedAt); err != nil || elapsed > 2*time.Second || recoveryCount.Load() != 1 {
			t.Errorf("error is %v after %s and %d requests, expected nil within 2s and 1", err, elapsed, recoveryCount.Load())
		}
	})
}

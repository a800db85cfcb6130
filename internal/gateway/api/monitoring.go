package api

import (
	"bytes"
	_ "embed"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/monitoring"
)

// specification is generated from the routes and the types of package client by "go test -update".
//
//go:embed openapi.json
var specification []byte

// serverMetrics has labels for routes, status codes and pools only, so its cardinality is fixed.
type serverMetrics struct {
	set         *metrics.Set
	openStreams *metrics.Gauge
}

func newServerMetrics(uploads *uploadBudget) *serverMetrics {
	set := metrics.NewSet()
	for pool := range poolCount {
		set.NewGauge(fmt.Sprintf("kernwick_http_upload_bytes{pool=%q}", pool), func() float64 { return float64(uploads.getUsedBytes(pool)) })
	}
	return &serverMetrics{set: set, openStreams: set.NewGauge("kernwick_http_open_streams", nil)}
}

func (m *serverMetrics) newRouteObserver(method, path string) func(statusCode int, startedAt time.Time) {
	labels := fmt.Sprintf("{method=%q,route=%q", method, path)
	durationName := "kernwick_http_request_duration_seconds" + labels + "}"
	counterPrefix := "kernwick_http_requests_total" + labels + `,code="`
	return func(statusCode int, startedAt time.Time) {
		m.set.GetOrCreatePrometheusHistogram(durationName).UpdateDuration(startedAt)
		m.set.GetOrCreateCounter(counterPrefix + strconv.Itoa(statusCode) + `"}`).Inc()
	}
}

func (x *exchange) getMetrics() error {
	x.writeBody(http.StatusOK, "text/plain; version=0.0.4; charset=utf-8", x.formatMetrics())
	return nil
}

// formatMetrics serves one scrape at a time. Scrapes need no token, and would otherwise queue before closures at the node's lock.
func (s *server) formatMetrics() []byte {
	s.scrapeMutex.Lock()
	defer s.scrapeMutex.Unlock()
	var body bytes.Buffer
	s.nodeMetrics.WriteMetrics(&body)
	s.metrics.set.WritePrometheus(&body)
	metrics.WriteProcessMetrics(&body)
	return monitoring.FormatExposition(body.Bytes())
}

// getLiveness takes the node's lock, so that a stuck protocol core is not reported as alive.
func (x *exchange) getLiveness() error {
	x.gateway.GetHealth()
	if byteCount, isFound := x.activeUploads.findReceivedBytes(x.request.Header.Get(client.UploadIDHeader)); isFound {
		x.writer.Header().Set(client.UploadedBytesHeader, strconv.FormatInt(byteCount, 10))
	}
	x.writeBody(http.StatusOK, "text/plain; charset=utf-8", []byte("ok\n"))
	return nil
}

func (x *exchange) getReadiness() error {
	switch health := x.gateway.GetHealth(); {
	case !health.Ready || health.Removed:
		return newGeneralProblem(http.StatusServiceUnavailable, "gateway is not ready: %s", health.Problem)
	case health.Staleness > ledgerTimeout:
		return newGeneralProblem(http.StatusServiceUnavailable, "gateway is stale: it was last current with the ledger of site %s %s ago, and the limit is %s",
			x.site, health.Staleness.Round(time.Millisecond), ledgerTimeout)
	}
	x.writeBody(http.StatusOK, "text/plain; charset=utf-8", []byte("ready\n"))
	return nil
}

func (x *exchange) getSpecification() error {
	x.writeBody(http.StatusOK, jsonContentType, specification)
	return nil
}

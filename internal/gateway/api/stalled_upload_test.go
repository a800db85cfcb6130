package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

// startStalledUpload returns the reader of the response, once the gateway waits for the body.
func startStalledUpload(t *testing.T, testFleet *apitest.Fleet, priority string, size int) *bufio.Reader {
	connection, err := net.Dial("tcp", strings.TrimPrefix(testFleet.URLs[0], "http://"))
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	requireNoError(t, connection.SetDeadline(time.Now().Add(apitest.Timeout)))
	_, err = fmt.Fprintf(connection, "POST /v1/messages?sender=s00/stalled&to=site&priority=%s HTTP/1.1\r\nHost: gateway\r\n"+
		"Authorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", priority, testFleet.AdminToken, size)
	requireNoError(t, err)
	reader := bufio.NewReader(connection)
	checkEqual(t, "first status", readStatusCode(t, reader), http.StatusContinue)
	return reader
}

func readStatusCode(t *testing.T, reader *bufio.Reader) int {
	response, err := http.ReadResponse(reader, nil)
	requireNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestStalledUploadsExcludeNoOtherPublish(t *testing.T) {
	// This is longer than the silence after which an upload counts as stalled.
	const stallDuration = 600 * time.Millisecond
	running := apitest.StartFleetFrom(t, "sites: [{name: s00, gateways: [{address: ADDRESS}]}]")
	publishBody := func(priority string, size int) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			running.URLs[0]+"/v1/messages?to=site&sender=s00/"+priority+"&priority="+priority, strings.NewReader(strings.Repeat("x", size)))
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+running.AdminToken)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	undisturbed := startStalledUpload(t, running, "bulk", 64<<20)

	large := startStalledUpload(t, running, "normal", 64<<20)
	checkEqual(t, "status of 32 KiB beside the largest upload", publishBody("normal", 32<<10), http.StatusAccepted)
	time.Sleep(stallDuration)
	checkEqual(t, "status of 1 MiB beside a stalled upload", publishBody("normal", 1<<20), http.StatusAccepted)
	checkEqual(t, "status of the evicted upload", readStatusCode(t, large), http.StatusTooManyRequests)

	for range 1024 {
		startStalledUpload(t, running, "safety", 100)
	}
	time.Sleep(stallDuration)
	checkEqual(t, "status of a closure while stalled uploads have every slot", publishBody("safety", 100), http.StatusAccepted)
	checkEqual(t, "status of an upload that only timed out", readStatusCode(t, undisturbed), http.StatusRequestTimeout)
}

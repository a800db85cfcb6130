package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestHealthRequestReportsTheProgressOfTheNamedUpload(t *testing.T) {
	_, gateway := startFleet(t)
	getUploadedBytes := func(requestID string) string {
		return gateway.sendRequest("GET /healthz", "", client.UploadIDHeader, requestID).header.Get(client.UploadedBytesHeader)
	}
	rest, restWriter := io.Pipe()
	go func() {
		defer restWriter.Close()
		apitest.WaitUntil(t, "the gateway reports 5 bytes", func() bool { return getUploadedBytes("upload") == "5" })
		checkEqual(t, "progress of another request", getUploadedBytes("other"), "")
	}()
	gateway.sendReader("POST /v1/messages?sender=s00/maps&to=class=robot", io.MultiReader(strings.NewReader("first"), rest),
		client.RequestIDHeader, "upload").requireStatus(http.StatusAccepted)
	checkEqual(t, "progress of a finished upload", getUploadedBytes("upload"), "")
}

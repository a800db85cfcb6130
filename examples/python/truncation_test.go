package python

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

const subscriberScript = `
import sys, kernwick_device
try:
    for entry in kernwick_device.Device(sys.argv[1]).subscribe():
        print(entry["id"])
    print("replaced")
except kernwick_device.NODE_ERRORS:
    print("failed")
`

func TestSubscriptionEndsNormallyOnlyWhenItIsReplaced(t *testing.T) {
	for _, expected := range []string{"replaced", "failed"} {
		socketPath := filepath.Join(t.TempDir(), "socket")
		listener, err := net.Listen("unix", socketPath)
		fleettest.RequireSuccess(t, err)
		server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			_, _ = fmt.Fprintln(writer, `{"id": "first", "size": 0}`)
			if http.NewResponseController(writer).Flush() != nil || expected == "failed" {
				panic(http.ErrAbortHandler)
			}
		})}
		go func() { _ = server.Serve(listener) }()
		output, err := exec.CommandContext(t.Context(), testtier.RequireProgram(t, "python3"), "-B", "-c", subscriberScript, socketPath).CombinedOutput()
		if err != nil || strings.TrimSpace(string(output)) != "first\n"+expected {
			t.Errorf("output = %q with error %v, expected %s", output, err, expected)
		}
		fleettest.RequireSuccess(t, server.Close())
	}
}

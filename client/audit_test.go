package client

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestAuditExportOutlastsAPauseOfItsGateway(t *testing.T) {
	const eventCount = 10
	for pause, isCompleteExpected := range map[time.Duration]bool{auditSilenceTimeout / 2: true, 2 * auditSilenceTimeout: false} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(pause)
			client := startVirtualGateways(t, func(writer http.ResponseWriter, _ *http.Request) {
				for range eventCount {
					fmt.Fprintln(writer, `{"kind": "publish"}`)
					_ = http.NewResponseController(writer).Flush()
					time.Sleep(300 * time.Millisecond)
				}
				fmt.Fprintln(writer, `{"kind": "end"}`)
			})
			pauseFirstGateway(client, pause)
			var count int
			var lastErr error
			for event, err := range client.ExportAudit(t.Context(), AuditFilter{}) {
				if lastErr = err; event != nil {
					count++
				}
			}
			if (lastErr == nil) != isCompleteExpected || (count == eventCount) != isCompleteExpected {
				t.Errorf("with a pause of %s, the export has %d of %d events and the error %v", pause, count, eventCount, lastErr)
			}
		})
	}
}

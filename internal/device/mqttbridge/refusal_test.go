package mqttbridge

import (
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
)

func TestEntryThatTheBrokerRefusesKeepsTheConnection(t *testing.T) {
	for _, setting := range []string{"max_packet_size", "message_size_limit"} {
		t.Run(setting, func(t *testing.T) {
			f := startFixture(t, CommitOnAck)
			f.killBroker()
			f.startBroker("allow_anonymous true\n" + setting + " 10000")
			var log fleettest.Output
			f.config.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(&log, t.Output()), nil))
			f.Publish(ledger.Publish{}, make([]byte, 20_000))
			f.startBridge()
			listWarnings := func() []string {
				return slices.DeleteFunc(log.GetLines(""), func(line string) bool { return !strings.Contains(line, "WARN") })
			}
			f.WaitUntil("the bridge warns", func() bool { return len(listWarnings()) > 0 })
			if warning := listWarnings()[0]; !strings.Contains(warning, "blocks all later ones") {
				t.Errorf("the warning is %s, expected one of a blocked entry", warning)
			}
		})
	}
}

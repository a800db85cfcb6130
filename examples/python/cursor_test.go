package python

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

func TestAdvanceCursorKeepsTheLatestRelease(t *testing.T) {
	const script = `
import sys, kernwick_device
print(kernwick_device.advance_cursor(sys.argv[1], {"sender": "s/a", "id": "s~a~z~11", "position": sys.argv[2]}))
`
	for _, test := range []struct{ cursor, position, expected string }{
		{"s~a~z~9:handled,s~a~z~9:released", "s~a~z~11:handled", "s~a~z~9:released,s~a~z~11:handled"},
		{"s~a~z~9:released,s~a~z~10:released", "s~a~z~9:released,s~a~z~11:handled", "s~a~z~10:released,s~a~z~11:handled"},
		{"s~a~z~20:released,s~b~z~1:released", "s~a~10~2:released,s~a~10~3:handled", "s~b~z~1:released,s~a~10~2:released,s~a~10~3:handled"},
		{"", "s~a~z~11:handled", "s~a~z~11:handled"},
	} {
		output, err := exec.CommandContext(t.Context(), fleettest.RequireProgram(t, "python3"), "-B", "-c", script, test.cursor, test.position).CombinedOutput()
		if err != nil || strings.TrimSpace(string(output)) != test.expected {
			t.Errorf("cursor %q with position %q = %q with error %v, expected %q", test.cursor, test.position, output, err, test.expected)
		}
	}
}

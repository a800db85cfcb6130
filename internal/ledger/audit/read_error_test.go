package audit

import (
	"strings"
	"syscall"
	"testing"
)

func TestReadErrorsAfterAStartLoseNoEvent(t *testing.T) {
	voter := startVoter(t).appendRange(1, 30)
	voter.openLog()
	voter.disk.SetReadError(syscall.EIO)
	voter.appendRange(25, 35)
	voter.disk.SetReadError(nil)
	voter.appendRange(36, 36)
	if description, _, _ := mergeVoters(t, 36, Filter{}, voter); strings.TrimSpace(description) != "1-36" {
		t.Errorf("the log has %q, expected 1-36", description)
	}
}

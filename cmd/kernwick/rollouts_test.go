package main

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/base/testcheck"
)

func TestRolloutCommands(t *testing.T) {
	const start = "rollouts start s00/map v2 --to class=robot "
	o := startOperator(t)
	o.runCommand("artifacts put s00/map v1 -", 0)
	o.runCommand("artifacts put s00/map v2 - --content-type text/plain", 0)
	o.runCommand("artifacts assign s00/map v1 --to class=robot --wait 30s", 0)
	o.runCommand(start+"--wave ring=canary", cli.ExitCodeError, `wave "ring=canary" matches no member`)
	o.runCommand(start+"--max-failed some", cli.ExitCodeUsage, `max_failed "some"`)
	o.runCommand(start+"--window night", cli.ExitCodeUsage, `window "night"`)
	o.runCommand(start+"--window 22:00-05:00", cli.ExitCodeError, "sites settings s00 --time-zone")
	o.runCommand("sites settings s00 --time-zone Mars/Olympus", cli.ExitCodeError, "IANA")
	o.runCommand("sites settings s00 --time-zone Europe/Amsterdam", 0, "Europe/Amsterdam")
	o.runCommand("sites settings s00 --history 20m", 0, "Europe/Amsterdam")
	o.runCommand("rollouts status nonsense", cli.ExitCodeError, "not the ID of a rollout")

	id := strings.TrimSpace(strings.TrimPrefix(o.runCommand(start+"--wave site=s01 --soak 1h --max-failed 2%", 0), "started: "))
	o.runCommand("artifacts show s00/map", 0, "that rollout "+id+" has reached")
	o.runCommand(start, cli.ExitCodeError, "is running")
	local := " --token " + strings.TrimSpace(o.runCommand("tokens create test --action artifact --site s00 --dir "+o.Directory, 0))
	o.runCommand("rollouts rollback "+id+local, cli.ExitCodeError, "can match site s01")
	o.runCommand("rollouts pause "+id, 0, "paused")
	o.runCommand("rollouts status "+id+" --wait 30s", exitCodePending, "paused: wave 1 of 2", "(all others)")
	o.runCommand("rollouts resume "+id+" --max-failed 3", 0, "running")
	o.runCommand("rollouts retry "+id, 0, "running")
	o.runCommand("rollouts status "+id, exitCodePending, "max-failed 3")
	o.runCommand("rollouts cancel "+id, 0, "cancelled")
	o.runCommand("rollouts resume "+id, cli.ExitCodeError, "is cancelled")
	o.runCommand("rollouts rollback "+id, 0, "rolled_back")
	o.runCommand("rollouts status "+id, exitCodeFailed, "rolled_back")

	o.runCommand(start+"--wave site=s01 --wave name=s00-robot-0001 --wait 30s", 0, "complete: wave 3 of 3, 4 of 4 devices have v2")
	o.runCommand("artifacts status s00/map --wait 30s", 0, "v2:3")
	o.runCommand("rollouts list s00", 0, id, "complete")
	o.runCommand("audit export --kind rollout", 0, `"state":"started"`, `"state":"admitted"`, `"state":"pause"`, `"state":"complete"`)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, o.URLs[0]+"/metrics", nil)
	testcheck.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	testcheck.RequireNoError(t, err)
	for _, line := range []string{`kernwick_artifact_members{artifact="s00/map",state="current"} 3`, `kernwick_rollout_state{artifact="s00/map",state="complete"} 1`} {
		if !strings.Contains(string(metrics), line) {
			t.Errorf("the metrics lack %s", line)
		}
	}
}

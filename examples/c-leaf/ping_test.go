package cleaf

import (
	"os/exec"
	"testing"
)

// A clear answer can wait for a robot's poll, and this leaf has no standby whose PING would request one.
func TestLeafPollsAfterAPingWithoutDataOrNotes(t *testing.T) {
	t.Parallel()
	const expected = "poll\nnone\nnone\n"
	output, err := exec.CommandContext(t.Context(), buildProgram(t, "testdata/ping.c -Wl,--wrap=main")).CombinedOutput()
	if err != nil || string(output) != expected {
		t.Errorf("output = %q with error %v, expected %q", output, err, expected)
	}
}

package cleaf

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestAttachNamesTheFallbackGateway(t *testing.T) {
	t.Parallel()
	const fallbackName = "s01-gateway-0"
	program := buildProgram(t, "testdata/attach.c -Wl,--wrap=main")
	output, err := exec.CommandContext(t.Context(), program, filepath.Join(t.TempDir(), "messages"), fallbackName).Output()
	fleettest.RequireSuccess(t, err)
	stream := codec.NewReader(output)
	fleettest.RequireSuccess(t, wire.Handle(stream.Bytes(), wire.ReadAttach, func(attach wire.Attach) error {
		if attach.GetFallback() != fallbackName || !attach.IsPartial() {
			t.Errorf("the Attach has the IDs %v, expected a partial list that names the fallback %s", attach.Resolved, fallbackName)
		}
		return nil
	}))
}

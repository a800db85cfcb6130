package cleaf

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

func TestLeafUsesTheLastBlocksOfItsCredentials(t *testing.T) {
	f := &fixture{program: buildLeaf(t), Fleet: fleettest.StartRobot(t), t: t, outputDirectory: filepath.Join(t.TempDir(), "messages")}
	f.gateways, _ = f.ServeAPI()
	getPath := func(config string) string { return filepath.Join(filepath.Dir(config), "credentials.pem") }
	former, err := os.ReadFile(getPath(fleettest.StartRobot(t).DeviceConfig))
	fleettest.RequireSuccess(t, err)
	appended, err := os.ReadFile(getPath(f.DeviceConfig))
	fleettest.RequireSuccess(t, err)
	fleettest.RequireSuccess(t, os.WriteFile(getPath(f.DeviceConfig), append(former, appended...), 0o600))
	f.startLeaf(f.getRelay())
	f.expectDelivered(f.publishClosure())
}

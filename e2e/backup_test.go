package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

const backupFleetFile = `
sites:
  - name: rotterdam
    zones: [storage]
    gateways: [{address: %q}, {address: %q}, {address: %q}]
    devices: [{class: robot, zone: storage}]
`

func TestBackupRestoresASiteWithTheCommands(t *testing.T) {
	testtier.SkipUnlessFull(t)
	s, gateways := installBinary(t), []string{gateway0, gateway1, gateway2}
	addresses := []string{s.reserveAddress(), s.reserveAddress(), s.reserveAddress()}
	s.writeFile("fleet.yaml", fmt.Sprintf(backupFleetFile, addresses[0], addresses[1], addresses[2]))
	s.runCommandLine("kernwick init fleet.yaml --dir fleet; head -c 600000 /dev/urandom >map; echo closed >closure")
	s.exportVariable("KERNWICK_API", "http://"+strings.Join(addresses, ",http://"))
	s.exportVariable("KERNWICK_TOKEN", s.runCommandLine("cat fleet/admin.token"))
	s.deployNodes(gateways...)
	s.runCommandLine("kernwick sites start --dir fleet")
	id := strings.TrimSpace(s.runCommandLine("kernwick publish map --sender rotterdam/maps --to class=robot --wait 0 --json | jq -r .id || true"))
	s.runCommandLine("kernwick zones close rotterdam/storage --holder door --payload closure --wait 0 || true", "closed")

	s.runCommandLine("kernwick sites backup rotterdam --output site.kwx", "1 closures")
	s.runExpecting(exitCodeError, "cp site.kwx kept.kwx; kernwick sites backup nowhere --output site.kwx", "names no site")
	s.runExpecting(exitCodeUsage, "kernwick sites backup rotterdam --output -", "name a file")
	s.runCommandLine("cmp site.kwx kept.kwx; test -z \"$(ls | grep partial)\"; head -c 300000 site.kwx >short.kwx")
	const restore = "kernwick sites recover rotterdam --accept-data-loss --dir fleet --from "
	s.runExpecting(exitCodeError, restore+"site.kwx", "has a quorum")
	s.runExpecting(exitCodeError, restore+"short.kwx", "truncated")
	s.runExpecting(exitCodeError, restore+"fleet.yaml", "not a Kernwick export")

	for _, name := range gateways {
		s.stopCommand(name, syscall.SIGKILL)
		s.runCommandLine("rm -r machines/" + name)
	}
	s.deployNodes(gateway0, gateway1)
	s.waitUntilPrinted("kernwick sites recover rotterdam --from site.kwx", "would begin", "confirm with --accept-data-loss")
	s.runCommandLine(restore+"site.kwx", "began history 2", "no longer voters: "+gateway2)
	s.runCommandLine("kernwick zones list rotterdam || true", "door", "held")
	s.deployNodes(robot0)
	s.runCommandLine("kernwick status "+id+" --wait 30s", "complete")
	s.runCommandLine("kernwick audit export --site rotterdam", "zone_close", "from a backup")
}

package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

func TestBindingRefusesACopyAndSurvivesARestore(t *testing.T) {
	testtier.SkipUnlessFull(t)
	s, gateways := installBinary(t), []string{gateway0, gateway1, gateway2}
	addresses := []string{s.reserveAddress(), s.reserveAddress(), s.reserveAddress()}
	s.writeFile("fleet.yaml", fmt.Sprintf(backupFleetFile, addresses[0], addresses[1], addresses[2]))
	s.runCommandLine("kernwick init fleet.yaml --dir fleet")
	s.exportVariable("KERNWICK_API", "http://"+strings.Join(addresses, ",http://"))
	s.exportVariable("KERNWICK_TOKEN", s.runCommandLine("cat fleet/admin.token"))
	s.runCommandLine("echo \"machine_id_file: $PWD/serial\" >>fleet/nodes/" + robot0 + "/node.yaml")
	const listRobots, bindSite = "kernwick members list -l class=robot", "kernwick members bind --site rotterdam --dir fleet"
	restartRobotOn := func(serialNumber string) {
		s.stopCommand(robot0, syscall.SIGKILL)
		s.writeFile("serial", serialNumber+"\n")
		s.startNode(robot0)
	}

	s.writeFile("serial", "03000200-0400-0500-0006-000700080009\n")
	s.deployNodes(append(gateways, robot0)...)
	s.runCommandLine("kernwick sites start --dir fleet")
	s.waitUntilReady(robot0)
	s.waitUntilLogged(robot0, "has no machine ID", "placeholder")
	s.runCommandLine(listRobots, "no_machine_id", "unbound")
	s.runCommandLine("kernwick sites", "1 robots are unbound")
	s.runCommandLine(bindSite, robot0+" stays unbound: it reports no machine ID")
	s.runExpecting(exitCodeError, "kernwick members bind "+robot0+" --machine 'To be filled by O.E.M.'", "placeholder")
	s.runCommandLine("kernwick sites backup rotterdam --output unbound.kwx")

	restartRobotOn("SN-1001")
	s.waitUntilReady(robot0)
	s.runCommandLine(bindSite + " && kernwick members list -l class=robot --json | jq -e '.members[0] | .machine_id == .reported_machine_id'")
	restartRobotOn("SN-2002")
	s.waitUntilPrinted(listRobots, "refused_machine=")

	for _, name := range gateways {
		s.stopCommand(name, syscall.SIGKILL)
		s.runCommandLine("rm -r machines/" + name)
	}
	s.deployNodes(gateways...)
	s.waitUntilPrinted("kernwick sites recover rotterdam --accept-data-loss --dir fleet --from unbound.kwx", "began history")
	s.waitUntilPrinted(listRobots, "refused_machine=")
	s.runCommandLine("kernwick members bind "+robot0+" --machine SN-2002 --dir fleet", "Only machine")
	s.waitUntilPrinted(listRobots+" --json | jq '.members[0] | .machine_id == .reported_machine_id'", "true")

	s.runCommandLine("kernwick members bind " + robot0 + " --remove --dir fleet")
	s.runCommandLine("ls fleet/machines/rotterdam >before; kernwick members enroll bound --site rotterdam --class robot --machine SN-3003 --dir fleet")
	s.runCommandLine("ls fleet/machines/rotterdam | comm -13 before - | wc -l", "1")
	s.runCommandLine(listRobots+" --json | jq -c '[.members[] | select(.unbound) | .name]'", `["`+robot0+`"]`)
}

package e2e

import (
	"fmt"
	"path"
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

// readBackupCommands returns the manual's commands for a backup and for a restore.
func (s *shell) readBackupCommands() []string {
	blocks := s.readCommands("operate/upgrade.md")
	return strings.Split(blocks[len(blocks)-1], "\n")
}

// backUpSite starts three gateways, connects the robot once, and writes rotterdam.kwx with a closure and the pending message id.
func (s *shell) backUpSite() (id string) {
	addresses := []string{s.reserveAddress(), s.reserveAddress(), s.reserveAddress()}
	s.writeFile("fleet.yaml", fmt.Sprintf(backupFleetFile, addresses[0], addresses[1], addresses[2]))
	s.runCommandLine("kernwick init fleet.yaml --dir fleet; head -c 600000 /dev/urandom >map; echo closed >closure")
	s.exportVariable("KERNWICK_API", "http://"+strings.Join(addresses, ",http://"))
	s.exportVariable("KERNWICK_TOKEN", s.runCommandLine("cat fleet/admin.token"))
	s.deployNodes(gateway0, gateway1, gateway2)
	s.runCommandLine("kernwick sites start --dir fleet")
	s.deployNodes(robot0) // It stores the list of these gateways.
	s.waitUntilPrinted("grep -qF "+gateway0+" machines/"+robot0+"/data/directory-*.log && echo is-stored", "is-stored")
	s.stopCommand(robot0, syscall.SIGTERM)
	id = strings.TrimSpace(s.runCommandLine("kernwick publish map --sender rotterdam/maps --to class=robot --wait 0 --json | jq -r .id || true"))
	s.runCommandLine("kernwick zones close rotterdam/storage --holder door --payload closure --wait 0 || true", "closed")

	s.runCommandLine(s.readBackupCommands()[0], "1 closures")
	return id
}

func TestBackupRestoresASiteWithTheCommands(t *testing.T) {
	testtier.SkipUnlessFull(t)
	s, gateways := installBinary(t), []string{gateway0, gateway1, gateway2}
	id := s.backUpSite()
	s.runExpecting(exitCodeUsage, "cp rotterdam.kwx kept.kwx; kernwick sites backup nowhere --output rotterdam.kwx", "is a backup of site rotterdam")
	s.runExpecting(exitCodeError, "kernwick sites backup nowhere --output nowhere.kwx", "names no site")
	s.runExpecting(exitCodeUsage, "kernwick sites backup rotterdam --output -", "name a file")
	s.runCommandLine("cmp rotterdam.kwx kept.kwx; test -z \"$(ls | grep partial)\"; head -c 300000 rotterdam.kwx >short.kwx")
	const restore = "kernwick sites recover rotterdam --accept-data-loss --dir fleet --from "
	s.runExpecting(exitCodeError, restore+"rotterdam.kwx", "has a quorum")
	s.runExpecting(exitCodeError, restore+"short.kwx", "truncated")
	s.runExpecting(exitCodeError, restore+"fleet.yaml", "not a Kernwick export")

	for _, name := range gateways {
		s.stopCommand(name, syscall.SIGKILL)
		s.runCommandLine("rm -r machines/" + name)
	}
	s.deployNodes(gateway0, gateway1)
	s.waitUntilPrinted("kernwick sites recover rotterdam --from rotterdam.kwx", "would begin", "confirm with --accept-data-loss")
	s.runCommandLine(s.readBackupCommands()[1], "began history 2", "no longer voters: "+gateway2)
	s.runCommandLine("kernwick zones list rotterdam || true", "door", "held")
	s.startNode(robot0)
	s.runCommandLine("kernwick status "+id+" --wait 30s", "complete")
	s.runCommandLine("kernwick audit export --site rotterdam", "zone_close", "from a backup")
}

func TestRobotThatJoinedAfterTheBackupStillNeedsAnApproval(t *testing.T) {
	testtier.SkipUnlessFull(t)
	s := installBinary(t)
	s.backUpSite()
	s.runCommandLine("kernwick authority delegate rotterdam --dir fleet")
	s.exportVariable("DOCK", s.runCommandLine(createJoinToken+"dock"))
	s.runCommandLine(formatJoinCommand("${KERNWICK_API%%,*}", "DOCK", "r17"))
	gateways := []string{gateway0, gateway1, gateway2}
	for _, name := range gateways {
		s.waitUntilPrinted("grep -qF r17 machines/"+name+"/data/directory-*.log && echo is-stored", "is-stored")
		s.stopCommand(name, syscall.SIGKILL)
	}
	// The gateways remember the roster, and lose their logs.
	s.runCommandLine("rm machines/*/data/ledger*")
	for _, name := range gateways {
		s.startNode(name)
	}
	s.waitUntilPrinted("kernwick sites recover rotterdam --from rotterdam.kwx", "would begin")
	s.runCommandLine(s.readBackupCommands()[1], "began history 2")
	s.startNode("r17")
	s.runCommandLine("kernwick members move r17 --zone storage")
	s.runCommandLine("kernwick members list -l name=r17", "unapproved")
	s.runCommandLine("kernwick members show r17", "none until `kernwick members approve`")
	s.runCommandLine("kernwick members approve r17", "is not parked")
	s.runCommandLine("kernwick members show r17 --json | jq -e '.lease.state != \"unapproved\" and (.member.unapproved | not)'")
}

func TestBackupRestoresASiteAtOtherAddressesAsTheManualSays(t *testing.T) {
	testtier.SkipUnlessFull(t)
	s := installBinary(t)
	id := s.backUpSite()
	s.runCommandLine("kernwick zones close rotterdam/storage --holder lost --wait 0 || true", "closed")
	lostCursor := strings.TrimSpace(s.runCommandLine("kernwick events --kind zone_close --json | tail -n 1 | jq -r .cursor"))
	for _, name := range []string{gateway0, gateway1, gateway2} {
		s.stopCommand(name, syscall.SIGKILL)
	}
	temporaryAddress, newAddress := s.reserveAddress(), s.reserveAddress()
	drill := strings.NewReplacer("192.0.2.21:7500", temporaryAddress, "127.0.0.1:7500", temporaryAddress, "192.0.2.21:7400", newAddress,
		"192.0.2.22:7400", s.reserveAddress(), "192.0.2.23:7400", s.reserveAddress()).Replace(strings.Join(s.readCommands("reference/restore.md"), ""))
	if strings.Contains(drill, "192.0.2.") {
		t.Fatalf("the drill has an address that is not reserved:\n%s", drill)
	}
	for line := range strings.Lines(drill) {
		if command, isNode := strings.CutSuffix(line, " &\n"); isNode {
			name := path.Base(path.Dir(command[strings.LastIndexByte(command, ' ')+1:]))
			s.startCommand(name, command)
			s.waitUntilLogged(name, "node started")
		} else if address, isExport := strings.CutPrefix(line, "export KERNWICK_API="); isExport {
			s.exportVariable("KERNWICK_API", address)
		} else {
			s.runCommandLine(line)
		}
	}
	s.stopCommand("temporary", syscall.SIGKILL)
	s.exportVariable("KERNWICK_API", "http://"+newAddress)
	s.runCommandLine(fmt.Sprintf("sed -i '/^relays:/a\\    - {name: rotterdam-a, address: %q, weight: 1}' machines/%s/node.yaml", newAddress, robot0))
	s.startNode(robot0)
	s.runCommandLine("kernwick status "+id+" --wait 50s", "complete")
	s.runCommandLine("kernwick zones list rotterdam || true", "door", "held")
	s.runExpecting(exitCodePending, "kernwick events --kind outcome --after "+lostCursor, "not in the ledger's history", "outcome  "+id+"  complete")
}

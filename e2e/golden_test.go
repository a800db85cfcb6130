package e2e

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"
)

var createdVersion = flag.String("golden.create", "", "write internal/gateway/fleet/testdata/releases/VERSION with the current formats")

// TestCreateGoldenFleetDirectory records the files outside the data directories, in the middle of a root rotation.
// The golden tests of internal/gateway/fleet read them.
func TestCreateGoldenFleetDirectory(t *testing.T) {
	if *createdVersion == "" {
		t.Skip("-golden.create is not set")
	}
	target, err := filepath.Abs("../internal/gateway/fleet/testdata/releases/" + *createdVersion)
	i := startIdentityTest(t)
	i.requireSuccess(err)
	i.runCommandLine("kernwick authority delegate --all --dir fleet --lifetime 2400h; kernwick authority rotate --dir fleet", "root 1")
	i.runCommandLine("kernwick tokens create door --action zone --site rotterdam --dir fleet >door.token; " + createJoinToken + "dock --uses 2 >dock.token")
	i.exportVariable("DOCK", i.runCommandLine("cat dock.token"))
	i.runCommandLine(formatJoinCommand(i.secureURL, "DOCK", "joined"), "has joined")
	i.runCommandLine("kernwick members enroll bound --site rotterdam --class robot --machine SN-3003 --dir fleet; kernwick members renew mast --dir fleet")
	// A node stores the new root before it has a certificate from that.
	i.waitUntilLogged(robot0, `"root":1`)
	i.waitUntilLogged(gateway0, `"root":1`)
	// A removal makes each gateway save its rosters.
	i.runCommandLine("kernwick members remove " + robot1 + " --off-site")
	i.waitUntilPrinted("grep -aoh dock machines/"+gateway0+"/known-rosters.bin", "dock")
	i.runCommandLine(fmt.Sprintf("mkdir -p %q; tar -c --hard-dereference --exclude data --exclude '*.sock*' *.token fleet/*.* fleet/{histories,machines} "+
		"fleet/nodes/{mast,bound} machines/{%s,%s,joined} | tar -x -C %[1]q", target, gateway0, robot0))
}

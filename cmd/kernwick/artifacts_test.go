package main

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

// writeMapFile returns the path of a file that needs several parts of a download.
func writeMapFile(t *testing.T, fill string) (path string, content []byte) {
	path, content = filepath.Join(t.TempDir(), "map.bin"), bytes.Repeat([]byte(fill), 600<<10/len(fill))
	testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path, content
}

// waitUntilPrinted repeats a status until it has each of expectedTexts, since on a busy machine a site can miss one survey.
func (o operator) waitUntilPrinted(commandLine string, expectedCode int, expectedTexts ...string) {
	o.Helper()
	apitest.WaitUntil(o, commandLine+" prints "+strings.Join(expectedTexts, ", "), func() bool {
		var output strings.Builder
		root := newRootCommand()
		root.SetArgs(strings.Fields(commandLine))
		root.SetOut(&output)
		root.SetErr(&output)
		code := cli.ExecuteCommand(o.Context(), root)
		printed := strings.Join(strings.Fields(output.String()), " ")
		return code == expectedCode && !slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(printed, text) })
	})
}

func TestArtifactCommands(t *testing.T) {
	o := startOperator(t)
	path, content := writeMapFile(t, "aisle 7;")
	o.waitUntilPrinted("artifacts status s00/map", cli.ExitCodeError, "does not exist")
	o.runCommand("artifacts put s00/map v1 "+path, 0, "stored: s00/map v1, 614400 bytes")
	o.runCommand("artifacts put s00/map v1 "+path, 0, "stored")
	o.runCommand("artifacts put s00/map v1 -", cli.ExitCodeError, "cannot change")
	o.runCommand("artifacts put s00/map v2 - --content-type text/plain", 0)
	o.runCommand("artifacts put s00/map v3 "+os.DevNull, cli.ExitCodeUsage, "empty")
	o.runCommand("artifacts put map v1 -", cli.ExitCodeUsage, "SITE/NAME")
	if downloaded := o.runCommand("artifacts get s00/map v2 -", 0); downloaded != "payload" {
		t.Errorf("v2 is %.100q, expected the input of its put", downloaded)
	}
	o.runCommand("artifacts get s00/map v1 "+path+".copy", 0)
	if downloaded, err := os.ReadFile(path + ".copy"); err != nil || !bytes.Equal(downloaded, content) {
		t.Errorf("the download of v1 has %d bytes and the error %v, expected the %d of its file", len(downloaded), err, len(content))
	}

	o.runCommand("artifacts assign s00/map v9 --to class=robot", cli.ExitCodeError, `no version "v9"`)
	o.runCommand("artifacts assign s00/map v1 --to zone=z01", cli.ExitCodeError, "uses zone")
	o.runCommand("artifacts assign s00/map v1 --to site=s09", cli.ExitCodeError, "s09")
	o.runCommand("artifacts assign s00/map v1 --to class=robot --wait 30s", 0, "complete: 4 of 4 devices")
	o.runCommand("artifacts assign s00/map v1 --to class=robots --id typo --wait 30s", cli.ExitCodeError, `"class=robots" matches no device`)
	o.runCommand("artifacts unassign s00/map typo", 0)
	o.waitUntilPrinted("artifacts status s00/map --level applied -l site=s01", exitCodePending, "s01-robot-0000", "not_applied", "0 of 1")
	o.runCommand("artifacts list s01", 0, "s00/map", "1/1")

	o.StopNode("s00-robot-0001")
	o.runCommand("artifacts assign s00/map v2 --to class=robot", 0)
	o.runCommand("artifacts status s00/map --wait 30s -l name!=s00-robot-0001", 0, "3 of 3")
	o.waitUntilPrinted("artifacts status s00/map --missing", exitCodePending, "pending: 3 of 4", "s00-robot-0001 v1 v2 pending unreachable")
	o.runCommand("artifacts delete s00/map v1", cli.ExitCodeError, "previous")
	o.runCommand("artifacts resend s00/map --to name=s00-robot-0000", 0)
	o.runCommand("artifacts show s00/map", 0, "text/plain", client.ComputeAssignmentID("class=robot"))
	o.runCommand("audit export --kind artifact", 0, `"state":"put"`, `"state":"assigned"`, `"state":"delivered"`, `"state":"resent"`)

	for _, gateway := range []string{"s01-gateway-0000", "s01-gateway-0001"} {
		o.StopNode(gateway)
	}
	o.waitUntilPrinted("artifacts status s00/map -l name!=s00-robot-0001", exitCodePending, "unknown", "1 of 2 sites are not synchronized")
	o.runCommand("artifacts unassign s00/map "+client.ComputeAssignmentID("class=robot"), 0)
	o.waitUntilPrinted("artifacts status s00/map", 0, "no device has an assignment")
}

func TestArtifactTokensStayWithinTheirScope(t *testing.T) {
	o := startOperator(t)
	o.runCommand("artifacts put s00/map v1 -", 0)
	o.runCommand("artifacts assign s00/map v1 --to class=robot --id all --wait 30s", 0)
	createToken := func(flags string) string {
		return " --token " + strings.TrimSpace(o.runCommand("tokens create test --dir "+o.Directory+" "+flags, 0))
	}
	publisher, reader := createToken("--action publish"), createToken("--action read --site s01")
	local, named := createToken("--action artifact --site s00"), createToken("--action artifact --sender s00/firmware")

	o.runCommand("artifacts put s00/map v2 -"+publisher, cli.ExitCodeError, "needs one of [artifact]")
	o.runCommand("publish - --sender s00/kernwick.artifact.s00.map --to class=robot"+publisher, cli.ExitCodeError, "reserved")
	o.waitUntilPrinted("artifacts status s00/map"+reader, 0, "1 of 1")
	o.runCommand("artifacts get s00/map v1 -"+createToken("--action read"), cli.ExitCodeError, "needs one of [artifact]")
	o.runCommand("artifacts put s00/map v2 -"+named, cli.ExitCodeError, "outside the senders")
	o.runCommand("artifacts put s00/firmware v2 -"+named, 0)
	o.runCommand("artifacts assign s00/map v1 --to class=scanner"+local, cli.ExitCodeError, "can match site s01")
	o.runCommand("artifacts assign s00/map v1 --to site=s00 --id all"+local, cli.ExitCodeError, "can match site s01")
	o.runCommand("artifacts unassign s00/map all"+local, cli.ExitCodeError, "can match site s01")
	o.runCommand("artifacts assign s00/map v1 --to site=s00,class=scanner"+local, 0)
}

func TestArtifactPeersArePagedAndAWaitReportsAConflict(t *testing.T) {
	o := startOperator(t)
	o.runCommand("artifacts put s00/map v1 -", 0)
	o.runCommand("artifacts assign s00/map v1 --to class=robot --wait 30s", 0)
	apitest.WaitUntil(t, "two pages have all robots in order", func() bool {
		var names []string
		for query := (client.ArtifactQuery{Limit: 3}); ; {
			page, err := o.Client.GetArtifactStatus(t.Context(), "s00/map", query)
			testcheck.RequireNoError(t, err)
			for _, peer := range page.Peers {
				names = append(names, peer.Name)
			}
			if query.After = page.Next; page.Next == "" {
				break
			}
		}
		return strings.Join(names, " ") == "s00-robot-0000 s00-robot-0001 s00-robot-0002 s01-robot-0000"
	})
	for target, expected := range map[string]int{"wait=30s": http.StatusOK, "wait=0s&level=applied": http.StatusConflict, "state=lost": http.StatusBadRequest} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, o.URLs[0]+"/v1/sites/s00/artifacts/map/peers?"+target, nil)
		testcheck.RequireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+o.AdminToken)
		response, err := http.DefaultClient.Do(request)
		testcheck.RequireNoError(t, err)
		_ = response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("%s has the status %d, expected %d", target, response.StatusCode, expected)
		}
	}
}

func TestArtifactReachesAnAddedSiteAndATransferredRobot(t *testing.T) {
	const robot = "s00-robot-0001"
	o := startOperator(t)
	path, _ := writeMapFile(t, "dock 3;")
	o.runCommand("artifacts put s00/map v1 "+path, 0)
	o.runCommand("artifacts put s00/map v2 -", 0)
	o.runCommand("artifacts assign s00/map v1 --to class=robot", 0)
	o.runCommand("artifacts assign s00/map v2 --to class=robot,site=s01 --wait 30s", 0)

	o.StopNode(robot)
	o.runCommand("members transfer "+robot+" --site s01 --zone z01 --off-site --dir "+o.Directory, 0)
	o.restartWithEmptyData(robot)
	o.runCommand("artifacts status s00/map -l site=s01 --wait 30s", 0, "v2:2")

	o.addSite("s02", "")
	o.StartNode("s02-gateway-0000")
	o.StartNode("s02-robot-0000")
	o.runCommand("sites start s02 --dir "+o.Directory, 0)
	o.runCommand("artifacts status s00/map -l site=s02 --wait 30s", 0, "v1:1")
}

func TestAssignmentAndRolloutKeepTheScopeOfTheirToken(t *testing.T) {
	o := startOperator(t)
	scoped := " --token " + strings.TrimSpace(o.runCommand("tokens create test --action artifact --site s00 --site s01 --dir "+o.Directory, 0))
	for _, name := range []string{"s00/map", "s00/firmware"} {
		o.runCommand("artifacts put "+name+" v1 -"+scoped, 0)
	}
	o.runCommand("artifacts assign s00/map v1 --to class=robot --wait 30s"+scoped, 0, "4 of 4")
	o.runCommand("rollouts start s00/firmware v1 --to class=robot,site!=s01 --wait 30s"+scoped, 0, "3 of 3")

	o.addSite("s02", "")
	o.StartNode("s02-gateway-0000")
	o.runCommand("sites start s02 --dir "+o.Directory, 0)
	o.runCommand("artifacts status s00/map --wait 30s", 0, "4 of 4")
	o.runCommand("artifacts status s00/firmware --wait 30s", 0, "3 of 3")
	o.runCommand("artifacts unassign s00/map "+client.ComputeAssignmentID("class=robot")+scoped, 0)
}

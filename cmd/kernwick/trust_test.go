package main

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/node/config"
)

func TestTransferKeepsTheNeedForAnApproval(t *testing.T) {
	o := startOperator(t)
	o.runCommand("authority delegate s00 --dir "+o.Directory, 0)
	for name, class := range map[string]string{"cart": "scanner", "approved": "scanner", "refused": "robot"} {
		text := o.runCommand("tokens create dock --action enroll --site s00 --class "+class, 0)
		o.runCommand("join "+o.URLs[0]+" --name "+name+" --dir "+fleet.GetNodeDirectory(o.Directory, name)+" --token "+text, 0)
	}
	o.runCommand("members approve approved", 0)
	o.runCommand("members remove refused --off-site", 0)
	for _, name := range []string{"cart", "approved", "refused"} {
		o.runCommand("members transfer s00/"+name+" --site s01 --dir "+o.Directory, 0)
	}
	o.runCommand("sites settings s01 --class scanner --robot", 0)
	for name, expected := range map[string]bool{"cart": true, "approved": false, "refused": true} {
		if output := o.runCommand("members list --json -l site=s01,name="+name, 0, name); strings.Contains(output, `"unapproved":true`) != expected {
			t.Errorf("the member is %s, expected unapproved to be %t", output, expected)
		}
	}
}

func TestTokenForOneSiteReadsNoAssignmentWithOtherNames(t *testing.T) {
	o := startOperator(t)
	path, _ := writeMapFile(t, "aisle 7;")
	o.runCommand("artifacts put s00/map v1 "+path, 0)
	o.runCommand("artifacts put s00/map v2 "+path, 0)
	o.runCommand("artifacts assign s00/map v1 --to name=s01-robot-0000", 0)
	rolloutID := strings.TrimPrefix(o.runCommand("rollouts start s00/map v2 --to name!=s01-scanner-0000 --wave name=s01-robot-0000", 0), "started: ")
	t.Setenv(tokenVariable, o.runCommand("tokens create maps --action artifact --site s00 --dir "+o.Directory, 0))
	for _, commandLine := range []string{"artifacts list s00", "rollouts list s00"} {
		if output := o.runCommand(commandLine+" --json", 0, `"to":"(redacted)"`); strings.Contains(output, "s01-") {
			t.Errorf("kernwick %s names a member of s01: %s", commandLine, output)
		}
	}
	o.runCommand("rollouts pause "+rolloutID, cli.ExitCodeError, `"(redacted)" can match a site outside`)
}

func TestWithdrawalThroughAGatewayThatAsksNoOtherIsUnconfirmed(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	target, err := url.Parse(o.URLs[0])
	o.requireNoError(err)
	// A gateway of 0.4.0 answers without the count.
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		err = errors.Join(err, response.Body.Close())
		response.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte("confirmed_gateway_count"), []byte("unknown_key_of_its_size"))))
		return err
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	o.rotateRoot()
	for _, commandLine := range []string{"tokens revoke " + strings.Repeat("a", 16), "authority retire --dir " + o.Directory} {
		o.waitUntilPrinted(commandLine+" --api "+server.URL, exitCodePending, "runs 0.4.0")
		o.waitUntilPrinted(commandLine, 0)
	}
}

func TestEnrollmentWithAPublicKeyCanBeRepeatedAfterAPowerCut(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	commandLine := "members enroll r17 --site s00 --class robot --dir " + o.Directory + " --public-key " + strings.Repeat("A", 42) + "E="
	// The blocked write leaves the directory as it is before the sync, except for the rollback of the credentials.
	o.requireNoError(os.MkdirAll(o.getNodePath("r17", config.FileName), 0o700))
	o.runCommand(commandLine, cli.ExitCodeError, "repeat the command")
	o.requireNoError(os.Remove(o.getNodePath("r17", config.FileName)))
	o.requireNoError(os.WriteFile(o.getNodePath("r17", config.CredentialsFileName), nil, 0o600))
	o.runCommand(commandLine, 0, "enrolled r17")
	o.runCommand(commandLine, cli.ExitCodeError, "already holds a node")
}

func TestJoinTokenMayHaveLineBreaks(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	o.runCommand("authority delegate s00 --dir "+o.Directory, 0)
	text := o.runCommand("tokens create dock --action enroll --site s00 --class robot", 0)
	t.Setenv(tokenVariable, text[:76]+"\r\n "+text[76:])
	o.runCommand("join "+o.URLs[0]+" --name r17 --timeout 10s --dir "+t.TempDir(), 0, "has joined")
}

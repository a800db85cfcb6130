package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/node/config"
)

// runWithDelayedRequest runs a command whose POST request has an unknown outcome. The returned function delivers that request.
func (o operator) runWithDelayedRequest(commandLine string, expectedTexts ...string) (deliverRequest func()) {
	o.Helper()
	target, err := url.Parse(o.URLs[0])
	o.requireNoError(err)
	proxy, delayed := httputil.NewSingleHostReverseProxy(target), make(chan *http.Request, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost || request.Header.Get(client.TicketHeader) == client.FetchTicket {
			proxy.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		copied := httptest.NewRequestWithContext(o.Context(), request.Method, request.URL.String(), bytes.NewReader(body))
		copied.Header = request.Header.Clone()
		select {
		case delayed <- copied:
		default:
		}
		writer.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer server.Close()
	o.runCommand(commandLine+" --timeout 2s --api "+server.URL, cli.ExitCodeError, append(expectedTexts, "outcome unknown")...)
	if len(delayed) == 0 {
		o.Fatalf("kernwick %s sent no POST request", commandLine)
	}
	return func() {
		response := httptest.NewRecorder()
		if proxy.ServeHTTP(response, <-delayed); response.Code >= http.StatusMultipleChoices {
			o.Fatalf("the delayed request got status %d: %s", response.Code, response.Body)
		}
	}
}

func (o operator) startReadyNodes(names ...string) {
	o.Helper()
	for _, name := range names {
		o.StartNode(name)
	}
	for _, name := range names {
		o.WaitUntilReady(name)
	}
}

// startAddedSite runs the named nodes and `sites start`.
func (o operator) startAddedSite(site string, names ...string) {
	o.Helper()
	for _, name := range names {
		o.StartNode(name)
	}
	o.runCommand("sites start "+site+" --dir "+o.Directory, 0, "started the ledgers of "+site)
	for _, name := range names {
		o.WaitUntilReady(name)
	}
}

func (o operator) getNodePath(name, fileName string) string {
	return filepath.Join(fleet.GetNodeDirectory(o.Directory, name), fileName)
}

func TestImportWithUnknownOutcomeKeepsItsKeysDuringOtherCommands(t *testing.T) {
	o := startOperator(t)
	commandLine := o.formatImportCommand("name,class\nn1,scanner\n") + " --site s00"
	deliverRequest := o.runWithDelayedRequest(commandLine)
	o.runCommand(o.formatImportCommand("name,class\nn2,scanner\n")+" --site s01", 0)
	o.runCommand("members transfer s00-scanner-0000 --site s01 --off-site --dir "+o.Directory, 0)
	deliverRequest()
	o.runCommand("members transfer n1 --site s01 --dir "+o.Directory, cli.ExitCodeError, "repeat its import")
	o.runCommand(commandLine, 0, "enrolled 1 members")
	o.startReadyNodes("n1")
	if _, err := os.Stat(filepath.Join(o.Directory, "staging")); !os.IsNotExist(err) {
		t.Errorf("the error for the directory with the seed is %v, expected that it does not exist", err)
	}
}

func TestAbandonedImportKeepsNoLaterKey(t *testing.T) {
	o := startOperator(t)
	o.runWithDelayedRequest(o.formatImportCommand("name,class\nabandoned,scanner\n") + " --site s00")
	o.runCommand(o.formatImportCommand("name,class\nlater,scanner\n")+" --site s00", 0)
	o.requireNoError(os.Remove(o.getNodePath("later", config.CredentialsFileName)))
	o.runCommand("members transfer later --site s01 --dir "+o.Directory, 0, "append transfer.pem")
}

func TestEnrollmentWithUnknownOutcomeKeepsItsKey(t *testing.T) {
	o := startOperator(t)
	commandLine := "members enroll n1 --site s00 --class scanner --dir " + o.Directory
	o.runWithDelayedRequest(commandLine)()
	o.runCommand(commandLine, 0)
	if entries, _ := os.ReadDir(fleet.GetNodeDirectory(o.Directory, "n1")); len(entries) != 2 {
		t.Errorf("the node directory has %v, expected the configuration and the credentials", entries)
	}
	o.startReadyNodes("n1")
}

func TestSiteAdditionWithUnknownOutcomeIsRepeatable(t *testing.T) {
	for name, isDelivered := range map[string]bool{"delayed": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			o := startOperator(t)
			const text = "sites: [{name: s02, zones: [z01], gateways: [{address: ADDRESS}], devices: [{class: robot, zone: z01}]}]"
			commandLine := "sites add s02 " + apitest.WriteFleetFile(t, text) + " --dir " + o.Directory
			deliverRequest := o.runWithDelayedRequest(commandLine, "repeat the command")
			otherPath := apitest.WriteFleetFile(t, "sites: [{name: s02, gateways: [{address: ADDRESS}]}]")
			o.runCommand("sites add s02 "+otherPath+" --dir "+o.Directory, cli.ExitCodeError, "differs")
			if isDelivered {
				deliverRequest()
			}
			o.runCommand(commandLine, 0, "added site s02")
			o.startAddedSite("s02", "s02-gateway-0000", "s02-robot-0000")
			o.runCommand(commandLine, cli.ExitCodeError, "already in the fleet")
		})
	}
}

func TestSiteAdditionThatIsKilledBeforeItsRequestIsRepeatable(t *testing.T) {
	o := startOperator(t)
	const text = "sites: [{name: s02, zones: [z01], gateways: [{address: ADDRESS}], devices: [{class: robot, zone: z01}]}]"
	commandLine := "sites add s02 " + apitest.WriteFleetFile(t, text) + " --dir " + o.Directory
	o.runWithDelayedRequest(commandLine, "repeat the command")
	// This is the state after a kill between the creation and the write of the last credentials.
	o.requireNoError(os.Rename(fleet.GetPendingSitePath(o.Directory, "s02"), filepath.Join(o.Directory, "unsent.s02.bin")))
	o.requireNoError(os.Truncate(o.getNodePath("s02-robot-0000", config.CredentialsFileName), 0))

	// The attempt may also be slow, and still hold the lock.
	staging, err := fleet.OpenStaging(o.Directory, nil)
	o.requireNoError(err)
	o.runCommand(commandLine, cli.ExitCodeError, "may be changing")
	o.requireNoError(staging.Close())
	o.runCommand(commandLine, 0, "added site s02")
	o.startAddedSite("s02", "s02-gateway-0000", "s02-robot-0000")
}

func TestImportReplacesADirectoryWithoutCredentials(t *testing.T) {
	const name = "s00-robot-0001"
	o := startOperator(t)
	o.StopNode(name)
	o.requireNoError(os.Remove(o.getNodePath(name, config.CredentialsFileName)))
	o.runCommand("members remove "+name+" --off-site", 0)
	o.runCommand(o.formatImportCommand("name,class,zone\n"+name+",robot,z01\nn2,robot,\n")+" --site s00", 0, "enrolled 2 members")
	o.restartWithEmptyData(name)
}

func TestTransferWithoutTheKeyOverwritesNoKey(t *testing.T) {
	const name = "s00-robot-0001"
	o := startOperator(t)
	o.StopNode(name)
	path := o.getNodePath(name, config.CredentialsFileName)
	deviceCredentials, err := os.ReadFile(path)
	o.requireNoError(err)
	o.requireNoError(os.Remove(path))
	o.runCommand("members transfer "+name+" --site s01 --zone z01 --off-site --dir "+o.Directory, 0, "append transfer.pem")
	if _, err := os.Stat(path); !os.IsNotExist(err) {
		t.Fatalf("the error for %s is %v, expected that it does not exist: its copy would overwrite the key", path, err)
	}
	certificate, err := os.ReadFile(o.getNodePath(name, "transfer.pem"))
	o.requireNoError(err)
	o.requireNoError(os.WriteFile(path, slices.Concat(deviceCredentials, certificate), 0o600))
	o.restartWithEmptyData(name)
	o.runCommand("publish - --sender s01/maps --to site=s01,name="+name, 0, "delivered to 1 of 1")
}

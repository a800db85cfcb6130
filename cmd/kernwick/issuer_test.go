package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

func TestLimitsOfARemovedGatewayAreNotCopied(t *testing.T) {
	o := startOperator(t)
	rosters, err := config.ReadRosters(o.getNodePath("s00-gateway-0000", config.RostersFileName))
	o.requireNoError(err)
	for _, site := range rosters {
		for index := range site.Members {
			site.Members[index].Removed = true
		}
	}
	if limits, err := (&issuerOptions{fleetDirectory: o.Directory}).loadLimits(rosters); err == nil {
		t.Errorf("the limits are %+v, expected an error", limits)
	}
}

func TestEnrollmentCanBeRepeatedAfterAFailedWrite(t *testing.T) {
	o := startOperator(t)
	for name, options := range map[string]string{"killed": "", "own-key": " --public-key " + strings.Repeat("A", 42) + "E="} {
		commandLine := "members enroll " + name + " --site s00 --class scanner --dir " + o.Directory + options
		o.requireNoError(os.MkdirAll(o.getNodePath(name, config.FileName), 0o700))
		o.runCommand(commandLine, cli.ExitCodeError, "repeat the command")
		o.requireNoError(os.Remove(o.getNodePath(name, config.FileName)))
		if name == "killed" {
			o.requireNoError(os.WriteFile(o.getNodePath(name, config.CredentialsFileName), nil, 0o600))
		}
		o.runCommand(commandLine, 0, "enrolled "+name)
	}
	o.startReadyNodes("killed")
}

func TestRenewalAcceptsAQualifiedName(t *testing.T) {
	o := startOperator(t)
	o.runCommand("members renew s00/s00-robot-0000 --dir "+o.Directory, 0)
	o.runCommand("members renew s01/s00-robot-0000 --dir "+o.Directory, cli.ExitCodeError, "is not a member")
}

func TestRenewalKeepsTheCertificatesOfNamesakesApart(t *testing.T) {
	o := startOperator(t)
	const name = "s00-robot-0000"
	rosters, path := slices.Clone(o.GetDaemon("s00-gateway-0000").GetRosters()), filepath.Join(t.TempDir(), "rosters.bin")
	rosters[1] = rosters[1].CloneNextVersion()
	rosters[1].Members = append(rosters[1].Members, roster.Member{Name: name, Class: "robot"})
	o.requireNoError(config.WriteRosters(path, rosters))
	o.runCommand("members renew --all --dir "+o.Directory+" --rosters "+path, 0, "Several sites have a member named "+name)
	var renewals []string
	for _, site := range rosters[:2] {
		directory := fleet.GetNodeDirectory(filepath.Join(o.Directory, namesakesDirectoryName, site.Site), name)
		data, err := os.ReadFile(filepath.Join(directory, config.RenewalFileName))
		o.requireNoError(err)
		renewals = append(renewals, string(data))
	}
	if renewals[0] == renewals[1] {
		t.Error("both sites got the same certificate")
	}
}

func TestSiteWhoseZonesCannotBeClearGetsAdvice(t *testing.T) {
	for expected, site := range map[string]*client.Site{"off site": {RemovedRobots: 1}} {
		if advice := strings.Join(listRobotAdvice(site), ""); !strings.Contains(advice, expected) {
			t.Errorf("the advice is %q, expected it to contain %q", advice, expected)
		}
	}
}

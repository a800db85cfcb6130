package api_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
)

func TestSimultaneousEnrollmentsOfOneNameLeaveAtMostOneMember(t *testing.T) {
	running, _ := startFleet(t)
	for round := range 10 {
		name := fmt.Sprintf("tugger-%d", round)
		var errs [2]error
		var group sync.WaitGroup
		for i, site := range []string{"s00", "s01"} {
			group.Go(func() {
				_, errs[i] = running.Client.EnrollMember(t.Context(), site, client.Enrollment{Name: name, Class: "robot", PublicKey: make([]byte, 32)})
			})
		}
		group.Wait()
		successCount := 0
		for _, err := range errs {
			if err == nil {
				successCount++
			} else if client.GetStatusCode(err) != http.StatusConflict {
				t.Fatal(err)
			}
		}
		list, err := running.Client.ListMembers(t.Context(), "name="+name)
		requireNoError(t, err)
		if successCount > 1 || len(list.Members) != successCount {
			t.Fatalf("%d enrollments succeeded, and the members are %+v", successCount, list.Members)
		}
		for _, member := range list.Members {
			requireNoError(t, apitest.MoveMember(t.Context(), running.Client, member.Site, name, "z01"))
		}
	}
	sites, err := running.Client.ListSites(t.Context())
	requireNoError(t, err)
	for _, site := range sites.Sites {
		checkEqual(t, "withdrawn robots that block "+site.Name, site.UnknownPositions, 0)
	}
}

func TestNameEnrolledDuringAPartitionNamesAWorkingMemberOfEachSite(t *testing.T) {
	running, gateway := startFleet(t)
	forGateways := func(site string, action func(name string)) {
		for index := range 3 {
			action(fmt.Sprintf("%s-gateway-%04d", site, index))
		}
	}
	var privateKey identity.PrivateKey
	_, _ = rand.Read(privateKey[:])
	publicKey := config.ComputePublicKey(privateKey)
	enrollment := client.Enrollment{Name: "twin", Class: "scanner", PublicKey: publicKey[:]}

	forGateways("s01", running.StopNode)
	twins := make([]*client.Member, 2)
	var err error
	twins[0], err = running.Client.EnrollMember(t.Context(), "s00", enrollment)
	requireNoError(t, err)
	forGateways("s00", running.StopNode)
	forGateways("s01", running.StartNode)
	forGateways("s01", running.WaitUntilReady)
	twins[1], err = running.Client.EnrollMember(t.Context(), "s01", enrollment)
	requireNoError(t, err)
	forGateways("s00", running.StartNode)
	apitest.WaitUntil(t, "the duplicate is reported", func() bool {
		return slices.Contains(decodeResponse[client.Site](gateway.sendRequest("GET /v1/sites/s00", "")).DuplicateNames, "twin")
	})
	gateway.sendRequest("DELETE /v1/members/twin", "").checkProblem(http.StatusConflict, "name")

	// Both twins know only one gateway of s00, so their links would displace each other if the name were their key.
	issuer := &fleet.Issuer{Authority: running.Authority, Rosters: running.GetDaemon("s00-gateway-0000").GetRosters(), NotAfter: running.NotAfter}
	for _, twin := range twins {
		node := issuer.Configure(&fleet.Member{
			Node: fleet.Node{Name: "twin", Capabilities: running.Members[3].Capabilities, DataDirectory: t.TempDir()},
			Site: twin.Site, Index: memberset.Index(twin.Index), PrivateKey: privateKey,
		})
		node.Relays = []wire.RelayAddress{{Name: running.Members[0].Name, Address: running.Members[0].Address, Weight: 1}}
		device, err := daemon.Start(node, daemon.Options{})
		requireNoError(t, err)
		defer device.Close()
		apitest.WaitUntil(t, "the twin of "+twin.Site+" is ready", func() bool { return device.GetHealth().Ready })
	}
	for to, expected := range map[string]int{"name=twin": 2, "site=s01,name=twin": 1} {
		status := decodeResponse[client.Status](gateway.sendRequest("POST /v1/messages?sender=s00/twins&wait=20s&to="+url.QueryEscape(to), "map"))
		if status.Outcome != client.OutcomeComplete || status.Targets.Delivered != expected {
			t.Errorf("the message to %s is %s with the targets %+v, expected %d receipts", to, status.Outcome, status.Targets, expected)
		}
	}
}

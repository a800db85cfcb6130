package dashboard_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

var scenarioPath = flag.String("scenario", "../../../scenarios/small.yaml", "`file` with the fleet of the lab cluster")

type labNode struct {
	Name, Site, Class, Zone, API string
	PID                          int
}

// labCluster is the content of cluster.json.
type labCluster struct {
	Token string
	Nodes []labNode
}

func startLabCluster(t *testing.T) (cluster labCluster) {
	testtier.SkipUnlessFull(t)
	executable, directory := filepath.Join(t.TempDir(), "kernwick"), t.TempDir()
	run := func(name string, arguments ...string) {
		if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
		}
	}
	run("go", "build", "-o", executable, "github.com/kernwick/kernwick/cmd/kernwick")
	run(executable, "lab", "up", *scenarioPath, "--dir", directory)
	t.Cleanup(func() { run(executable, "lab", "down", "--dir", directory) })
	data, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	requireSuccess(t, err)
	requireSuccess(t, json.Unmarshal(data, &cluster))
	return cluster
}

func (c *labCluster) findFirst(class string) labNode {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node labNode) bool { return node.Class == class })]
}

func TestDashboardFollowsAPausedRobotAndAPausedGateway(t *testing.T) {
	b := startBrowser(t)
	cluster := startLabCluster(t)
	gateway, robot := cluster.findFirst("gateway"), cluster.findFirst("robot")
	api, err := client.New(client.Config{Addresses: []string{gateway.API}, Token: cluster.Token})
	requireSuccess(t, err)
	defer api.Close()
	site, err := api.GetSite(t.Context(), robot.Site)
	requireSuccess(t, err)
	publishClosure := func(zone string) string {
		status, err := api.Publish(t.Context(), client.Publication{
			Sender: robot.Site + "/closures", Priority: "safety", Subject: zone, To: "class=robot,site=" + robot.Site, Require: "zone=" + zone,
		})
		requireSuccess(t, err)
		return status.ID
	}
	for i := range 5 {
		_, err := api.Wait(t.Context(), publishClosure(site.Zones[i%len(site.Zones)]), client.LevelDelivered, apitest.Timeout)
		requireSuccess(t, err)
	}
	fleettest.PauseProcess(t, robot.PID)
	id := publishClosure(robot.Zone)

	b.openPage(gateway.API)
	b.signIn("wrong")
	b.waitForText("#sign-in-error", "token")
	b.saveScreenshot("sign-in")
	b.signIn(cluster.Token)
	b.waitForCount("#zone-states .open", len(site.Zones))
	_, err = api.CloseZone(t.Context(), client.Closure{Site: robot.Site, Zone: robot.Zone, Holder: "door-1", Reason: "fallen box"})
	requireSuccess(t, err)
	b.waitForText("#zone-states .not-clear", robot.Name)
	b.waitForText("#messages a", "pending")
	// The tiles above the list still change their height, so a click at coordinates can hit another row.
	b.runActions(chromedp.Evaluate[chromedp.Void](`document.querySelector("#messages a").click()`))
	b.waitForText("#message-id", id)
	b.waitForVerdict("not-clear")
	b.waitForText("#verdict-robots", robot.Name)
	b.waitForText("#missing", "Unreachable")
	b.waitForText("#missing", "s ago")
	b.waitForCount("#zones .pending", 1)
	b.waitForCount(".stale", 0)
	b.saveScreenshot("dashboard")

	b.waitForText("#sites a", "1 closed 1 blocked")
	b.submitSearch("member-search", robot.Name)
	b.waitForText("#member-facts", "unreachable")
	b.waitForText("#member-pending", robot.Site+"/closures #6")
	b.checkWidths("paused-robot")
	b.runActions(chromedp.Evaluate[chromedp.Void](`void history.back()`))
	b.waitForVerdict("not-clear")

	requireSuccess(t, syscall.Kill(robot.PID, syscall.SIGCONT))
	b.waitForVerdict("clear")
	b.waitForCount("#zones .pending", 0)
	b.waitForText("#zone-states .clear", "door-1")
	b.saveScreenshot("clear")

	fleettest.PauseProcess(t, gateway.PID)
	b.waitForVerdict("unknown")
	b.waitForText("#connection", "Not live")
	b.waitForCount("#sites-panel.stale, #delivery-data.stale", 2)
	b.waitForVerdict("unknown")
	b.waitForCount("#zone-states .unknown", len(site.Zones))
	b.saveScreenshot("unknown")

	requireSuccess(t, syscall.Kill(gateway.PID, syscall.SIGCONT))
	b.waitForVerdict("clear")
	publishClosure(robot.Zone)
	b.waitForText("#verdict-reason", "supersedes")
	if count := evaluateExpression[int](b, "localStorage.length + document.cookie.length"); count != 0 {
		t.Errorf("the page stores %d items beyond the session, expected none", count)
	}
}

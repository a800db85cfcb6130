package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testlock"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

// grafanaDashboard has the queries of grafana.json.
type grafanaDashboard struct {
	Templating struct {
		List []struct{ Type, Query string }
	}
	Panels []struct {
		Type, Title string
		Targets     []struct{ Expr, LegendFormat string }
	}
}

// startPrometheus returns the URL of a server that scrapes the gateways at urls.
func startPrometheus(t *testing.T, urls []string) string {
	directory, address := t.TempDir(), testlock.ReserveAddress(t)
	targets := strings.ReplaceAll(strings.Join(urls, `", "`), "http://", "")
	configuration := fmt.Sprintf(`scrape_configs: [{job_name: kernwick, scrape_interval: 3s, static_configs: [{targets: ["%s"]}]}]`, targets)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yaml"), []byte(configuration), 0o600))
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yaml", "--storage.tsdb.path=data", "--log.level=warn", "--web.listen-address="+address)
	server.Dir, server.Stderr = directory, t.Output()
	testcheck.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context has killed it.
	return "http://" + address
}

// checkQuery requires a series that has labels.
func checkQuery(prometheusURL, query string, labels []string) error {
	response, err := http.PostForm(prometheusURL+"/api/v1/query", url.Values{"query": {query}}) //nolint:noctx // The server ends with the test.
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	if len(answer.Data.Result) == 0 {
		return fmt.Errorf("%s has no series: %s", query, answer.Error)
	}
	for _, label := range labels {
		if answer.Data.Result[0].Metric[label] == "" {
			return fmt.Errorf("%s has no label %s", query, label)
		}
	}
	return nil
}

func TestEveryGrafanaQueryHasDataInPrometheus(t *testing.T) {
	fleet := apitest.StartZoneFleet(t)
	testtier.RequireProgram(t, "prometheus")
	var dashboard grafanaDashboard
	text, err := os.ReadFile("../packaging/grafana.json")
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, json.Unmarshal(text, &dashboard))
	_, err = fleet.Client.CloseZone(t.Context(), client.Closure{Site: "s00", Zone: "z01", Holder: "door"})
	testcheck.RequireNoError(t, err)
	prometheusURL := startPrometheus(t, fleet.URLs)

	// A rate needs two scrapes, and the completion times a message of the last minute.
	waitForData := func(title, query string, labels []string) {
		for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(500 * time.Millisecond) {
			if err := checkQuery(prometheusURL, strings.NewReplacer("$site", "s00|s01", "$__rate_interval", "5m").Replace(query), labels); err == nil {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("%s: %v", title, err)
			}
			_, _ = fleet.Client.Publish(t.Context(), client.Publication{Sender: "s00/closures", To: "site=s00", Priority: "safety"})
		}
	}
	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			arguments := regexp.MustCompile(`^label_values\((.+), (\w+)\)$`).FindStringSubmatch(variable.Query)
			waitForData("variable", arguments[1], arguments[2:])
		}
	}
	for _, panel := range dashboard.Panels {
		if (panel.Type == "row") != (len(panel.Targets) == 0) {
			t.Errorf("the %s %q has %d queries", panel.Type, panel.Title, len(panel.Targets))
		}
		for _, target := range panel.Targets {
			var labels []string
			for _, match := range regexp.MustCompile(`\{\{(\w+)\}\}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				labels = append(labels, match[1])
			}
			waitForData(panel.Title, target.Expr, labels)
		}
	}
}

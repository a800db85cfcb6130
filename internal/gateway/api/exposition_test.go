package api_test

import (
	"bytes"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

func TestEachMetricFamilyIsDeclaredOnceBeforeItsSamples(t *testing.T) {
	_, gateway := startZoneFleet(t)
	gateway.closeZone("door", http.StatusAccepted)
	body := gateway.sendRequest("GET /metrics", "").requireStatus(http.StatusOK).body

	familyPattern := regexp.MustCompile(`^(\w+) \S.*\n# TYPE (\w+) (\w+)\n((?:.+\n)+)$`)
	kinds, ownText := map[string]string{}, ""
	for _, text := range strings.Split("\n"+string(body), "\n# HELP ")[1:] {
		text = strings.TrimSuffix(text, "\n") + "\n"
		match := familyPattern.FindStringSubmatch(text)
		if match == nil || match[1] != match[2] || kinds[match[1]] != "" {
			t.Fatalf("family is repeated, or lacks its entry in metricHelp, its type or its samples:\n%s", text)
		}
		kinds[match[1]] = match[3]
		for sample := range strings.Lines(match[4]) {
			if !regexp.MustCompile(`^` + match[1] + `(_bucket|_sum|_count)?[{ ]`).MatchString(sample) {
				t.Errorf("family %s has the sample %q", match[1], sample)
			}
		}
		if strings.HasPrefix(text, "kernwick_") {
			ownText += "# HELP " + text
		}
	}
	for name, expected := range map[string]string{
		"kernwick_zone_closed": "gauge", "kernwick_sent_bytes_total": "counter", "kernwick_http_request_duration_seconds": "histogram",
	} {
		if kinds[name] != expected {
			t.Errorf("type of %s = %q, expected %s", name, kinds[name], expected)
		}
	}

	command := exec.Command(testtier.RequireProgram(t, "promtool"), "check", "metrics")
	command.Stdin = bytes.NewBufferString(ownText)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}

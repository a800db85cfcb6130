package monitoring

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/VictoriaMetrics/metrics"
)

// The library then writes a TYPE line before each sample, of which formatExposition keeps one for each family.
func init() { metrics.ExposeMetadata(true) }

// metricFamily has the samples of one name, and for a histogram or a summary those of its suffixes.
type metricFamily struct {
	name, kind string
	samples    []byte
}

// FormatExposition makes the library's output valid in the Prometheus text format:
// the samples of a family are adjacent, and follow one HELP and one TYPE line.
func FormatExposition(output []byte) []byte {
	var families []*metricFamily
	familiesByName := map[string]*metricFamily{}
	declareFamily := func(name, kind string) *metricFamily {
		if familiesByName[name] == nil {
			familiesByName[name] = &metricFamily{name: name, kind: kind}
			families = append(families, familiesByName[name])
		}
		return familiesByName[name]
	}
	for line := range strings.Lines(string(output)) {
		if declaration, isType := strings.CutPrefix(line, "# TYPE "); isType {
			name, kind, _ := strings.Cut(strings.TrimSpace(declaration), " ")
			declareFamily(name, kind)
		} else if line[0] != '#' {
			name := line[:strings.IndexAny(line, "{ ")]
			family := cmp.Or(familiesByName[name], findAggregate(familiesByName, name))
			if family == nil {
				family = declareFamily(name, "untyped")
			}
			family.samples = append(family.samples, line...)
		}
	}
	var body bytes.Buffer
	for _, family := range families {
		fmt.Fprintf(&body, "# HELP %s %s\n# TYPE %[1]s %[3]s\n%[4]s", family.name, getMetricHelp(family.name), family.kind, family.samples)
	}
	return body.Bytes()
}

// findAggregate returns the histogram or summary that a sample with name is part of, or nil.
func findAggregate(familiesByName map[string]*metricFamily, name string) *metricFamily {
	for _, suffix := range []string{"_bucket", "_sum", "_count"} {
		if stem, found := strings.CutSuffix(name, suffix); found {
			return familiesByName[stem]
		}
	}
	return nil
}

func getMetricHelp(name string) string {
	if shortName, isOwn := strings.CutPrefix(name, "kernwick_"); isOwn {
		return metricHelp[shortName]
	}
	return "A statistic of the Go runtime or of the gateway's process."
}

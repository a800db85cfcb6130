// Package plot draws results as SVG.
package plot

import (
	"embed"
	"html/template"
	"math"
)

//go:embed *.svg.tmpl
var templateFiles embed.FS

// templates come from html/template, so that names in the results are escaped.
var templates = template.Must(template.ParseFS(templateFiles, "*.svg.tmpl"))

// scaleValue maps [0, limit] to [0, length] pixels. A larger value is clipped.
func scaleValue(value, limit float64, length int) int {
	return int(math.Round(min(value/limit, 1) * float64(length)))
}

// chooseTickStep returns the least step of 1, 2 or 5 times a power of ten that covers maxValue in maxStepCount steps.
func chooseTickStep(maxValue float64, maxStepCount int) int {
	for magnitude := 1; ; magnitude *= 10 {
		for _, factor := range []int{1, 2, 5} {
			if step := factor * magnitude; float64(step*maxStepCount) >= maxValue {
				return step
			}
		}
	}
}

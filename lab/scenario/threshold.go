package scenario

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Threshold says how many required devices must confirm a message. The zero value means all.
// The lab has its own arithmetic for it, so that the checker does not share a mistake with the ledger.
type Threshold struct {
	// Count is an absolute number of devices, or 0.
	Count int
	// PartsPerMillion is a share of the required devices, or 0.
	PartsPerMillion int
}

const partsPerPercent = 10_000

func parseThreshold(text string) (Threshold, error) {
	if strings.EqualFold(text, "all") {
		return Threshold{}, nil
	}
	if number, isPercentage := strings.CutSuffix(text, "%"); isPercentage {
		if percent, err := strconv.ParseFloat(number, 64); err == nil && percent >= 0.01 && percent <= 100 {
			return Threshold{PartsPerMillion: int(math.Round(percent * partsPerPercent))}, nil
		}
	} else if count, err := strconv.Atoi(text); err == nil && count > 0 {
		return Threshold{Count: count}, nil
	}
	return Threshold{}, fmt.Errorf("%q must be all, a percentage from 0.01%% to 100%%, or a positive count", text)
}

// String returns the value of the API's threshold parameter.
func (t Threshold) String() string {
	switch {
	case t.Count > 0:
		return strconv.Itoa(t.Count)
	case t.PartsPerMillion > 0:
		return strconv.FormatFloat(float64(t.PartsPerMillion)/partsPerPercent, 'f', -1, 64) + "%"
	}
	return "all"
}

// ComputeCount returns the number of receipts that complete a message. Percentages round up.
func (t Threshold) ComputeCount(requiredCount int) int {
	const whole = 100 * partsPerPercent
	switch {
	case t.Count > 0:
		return t.Count
	case t.PartsPerMillion > 0:
		return int((int64(requiredCount)*int64(t.PartsPerMillion) + whole - 1) / whole)
	}
	return requiredCount
}

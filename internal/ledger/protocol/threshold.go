package protocol

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

const (
	// PartsPerMillion is the Threshold.PartsPerMillion of 100%.
	PartsPerMillion = 1_000_000
	// percentDecimals is the number of decimals of a percentage that parts per million represent exactly.
	percentDecimals = 4
)

// Threshold is how many required targets must confirm a message. At most one
// field is set. The zero value means all of them.
type Threshold struct {
	_               struct{} `cbor:",toarray"`
	Count           uint32
	PartsPerMillion uint32
}

var percentPattern = regexp.MustCompile(`^([0-9]{1,3})(?:\.([0-9]{1,4}))?%$`)

// ParseThreshold parses "all", a percentage such as "99.5%", or a count.
func ParseThreshold(text string) (Threshold, error) {
	if text == "all" {
		return Threshold{}, nil
	}
	if match := percentPattern.FindStringSubmatch(text); match != nil {
		parts, err := strconv.ParseUint(match[1]+match[2]+strings.Repeat("0", percentDecimals-len(match[2])), 10, 32)
		if err == nil && parts > 0 && parts <= PartsPerMillion {
			return Threshold{PartsPerMillion: uint32(parts)}, nil
		}
	}
	if count, err := strconv.ParseUint(text, 10, 31); err == nil && count > 0 {
		return Threshold{Count: uint32(count)}, nil
	}
	return Threshold{}, fmt.Errorf(
		"threshold %q must be all, a percentage above 0%% and at most 100%% with up to %d decimals, or a positive count", text, percentDecimals)
}

// RequiresAll reports whether every required target must confirm.
func (t Threshold) RequiresAll() bool { return t.Count == 0 && t.PartsPerMillion%PartsPerMillion == 0 }

// ComputeCount returns the number of receipts needed among RequiredCount targets. Percentages round up.
func (t Threshold) ComputeCount(requiredCount int) int64 {
	switch {
	case t.Count > 0:
		return int64(t.Count)
	case t.PartsPerMillion > 0:
		return (int64(requiredCount)*int64(t.PartsPerMillion) + PartsPerMillion - 1) / PartsPerMillion
	default:
		return int64(requiredCount)
	}
}

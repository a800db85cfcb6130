// Package units parses and formats the byte sizes and bit rates of configuration files.
package units

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Bytes is a size, written as a number and B, KB, KiB, MB, MiB, GB, GiB, TB or TiB.
type Bytes uint64

// Binary multiples of a byte.
const (
	KiB Bytes = 1 << 10
	MiB Bytes = 1 << 20
	GiB Bytes = 1 << 30
)

// BitRate is a rate in bits per second, written as a number and bit, Kbit, Mbit or Gbit.
type BitRate uint64

// Decimal multiples of a bit per second.
const (
	Kbit BitRate = 1e3
	Mbit BitRate = 1e6
	Gbit BitRate = 1e9
)

// maxQuantity is the largest integer that a float64 holds exactly.
const maxQuantity = 1 << 53

type unit struct {
	symbol string
	factor uint64
}

// Both lists are in descending order and end with the base unit.
var (
	byteUnits = []unit{
		{"TiB", 1 << 40}, {"TB", 1e12}, {"GiB", 1 << 30}, {"GB", 1e9},
		{"MiB", 1 << 20}, {"MB", 1e6}, {"KiB", 1 << 10}, {"KB", 1e3}, {"B", 1},
	}
	rateUnits = []unit{{"Gbit", 1e9}, {"Mbit", 1e6}, {"Kbit", 1e3}, {"bit", 1}}

	quantityPattern = regexp.MustCompile(`^\s*([0-9]+(?:\.[0-9]+)?)\s*([A-Za-z/]*)\s*$`)
)

// ParseBytes parses a size. Letter case is ignored, and a number without a unit counts bytes.
func ParseBytes(text string) (Bytes, error) {
	if fields := quantityPattern.FindStringSubmatch(text); fields != nil {
		symbol := fields[2]
		if symbol == "" {
			symbol = "B"
		}
		if value, isValid := scaleNumber(fields[1], symbol, byteUnits); isValid {
			return Bytes(value), nil
		}
	}
	return 0, fmt.Errorf("size %q must be a number and one of B, KB, KiB, MB, MiB, GB, GiB, such as 64KiB", text)
}

// ParseBitRate parses a rate. Letter case and a trailing "/s" are ignored. The
// unit is required, because a bare number could count bits or bytes.
func ParseBitRate(text string) (BitRate, error) {
	if fields := quantityPattern.FindStringSubmatch(text); fields != nil {
		if value, isValid := scaleNumber(fields[1], strings.TrimSuffix(strings.ToLower(fields[2]), "/s"), rateUnits); isValid {
			return BitRate(value), nil
		}
	}
	return 0, fmt.Errorf("rate %q must be a number and one of Kbit, Mbit, Gbit, such as 10Mbit", text)
}

func scaleNumber(number, symbol string, units []unit) (value uint64, isValid bool) {
	for _, unit := range units {
		if strings.EqualFold(unit.symbol, symbol) {
			parsed, err := strconv.ParseFloat(number, 64)
			scaled := math.Round(parsed * float64(unit.factor))
			return uint64(scaled), err == nil && scaled <= maxQuantity
		}
	}
	return 0, false
}

// formatQuantity uses the largest unit that represents value exactly.
func formatQuantity(value uint64, units []unit) string {
	for _, unit := range units {
		if value != 0 && value%unit.factor == 0 {
			return strconv.FormatUint(value/unit.factor, 10) + unit.symbol
		}
	}
	return "0" + units[len(units)-1].symbol
}

func (b Bytes) String() string { return formatQuantity(uint64(b), byteUnits) }

func (r BitRate) String() string { return formatQuantity(uint64(r), rateUnits) }

// BytesPerSecond returns the rate in bytes per second, rounded down.
func (r BitRate) BytesPerSecond() uint64 { return uint64(r) / 8 }

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// MarshalText implements encoding.TextMarshaler.
func (r BitRate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = ParseBytes(string(text))
	return err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *BitRate) UnmarshalText(text []byte) (err error) {
	*r, err = ParseBitRate(string(text))
	return err
}

// UnmarshalYAML implements yaml.Unmarshaler. An error names the line.
func (b *Bytes) UnmarshalYAML(node *yaml.Node) error {
	return addLine(node, b.UnmarshalText([]byte(node.Value)))
}

// UnmarshalYAML implements yaml.Unmarshaler. An error names the line.
func (r *BitRate) UnmarshalYAML(node *yaml.Node) error {
	return addLine(node, r.UnmarshalText([]byte(node.Value)))
}

func addLine(node *yaml.Node, err error) error {
	if err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	return nil
}

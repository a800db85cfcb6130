package config

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/base/units"
	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// DefaultMTU is that of Ethernet and Wi-Fi.
	DefaultMTU = 1500
	// PacketHeaderBytes is the size of the IPv6 and UDP headers, which also covers IPv4.
	PacketHeaderBytes = 48

	// minDatagramBytes is the UDP payload of an IPv4 packet of minMTU. IPv6 guarantees more.
	minDatagramBytes = 548

	minMTU, maxMTU       = 576, 65535
	minBuffer, maxBuffer = 16 * units.KiB, 1 * units.GiB
	minRate, maxRate     = 32 * units.Kbit, 1000 * units.Gbit
)

// Capabilities is identity.Capabilities as a file states it.
type Capabilities struct {
	// Formats is [1] or [1, 2].
	Formats      []int         `yaml:"formats,flow"`
	Rate         units.BitRate `yaml:"rate"`
	Buffer       units.Bytes   `yaml:"buffer"`
	MTU          int           `yaml:"mtu,omitempty"`
	ContentTypes []string      `yaml:"content_types,omitempty,flow"`
}

// Convert validates c, which is at position, and returns what a handshake advertises.
func (c *Capabilities) Convert(position yamlfile.Position) (identity.Capabilities, error) {
	if err := c.validate(position); err != nil {
		return identity.Capabilities{}, err
	}
	return identity.Capabilities{
		MaxFormat:      message.Format(len(c.Formats)),
		BufferBytes:    uint64(c.Buffer),
		BytesPerSecond: c.Rate.BytesPerSecond(),
		DatagramBytes:  uint32(max(cmp.Or(c.MTU, DefaultMTU)-PacketHeaderBytes, minDatagramBytes)),
		ContentTypes:   c.ContentTypes,
	}, nil
}

func (c *Capabilities) validate(position yamlfile.Position) error {
	formats := slices.Sorted(slices.Values(c.Formats))
	switch {
	case !slices.Equal(formats, []int{1}) && !slices.Equal(formats, []int{1, 2}):
		return position.Key("formats").Errorf("formats %v must be [1] or [1, 2]", c.Formats)
	case c.Rate < minRate || c.Rate > maxRate:
		return position.Key("rate").Errorf("rate %s must be between %s and %s", c.Rate, minRate, maxRate)
	case c.Buffer < minBuffer || c.Buffer > maxBuffer:
		return position.Key("buffer").Errorf("buffer %s must be between %s and %s", c.Buffer, minBuffer, maxBuffer)
	case c.MTU != 0 && (c.MTU < minMTU || c.MTU > maxMTU):
		return position.Key("mtu").Errorf("mtu %d must be between %d and %d", c.MTU, minMTU, maxMTU)
	case len(c.ContentTypes) > identity.MaxContentTypeCount:
		return position.Key("content_types").Errorf("content_types has %d entries, and the limit is %d",
			len(c.ContentTypes), identity.MaxContentTypeCount)
	}
	return ValidateContentTypes(c.ContentTypes, position.Key("content_types"))
}

// mediaTypePattern matches two tokens of RFC 2045. Package mime would exceed the size limit of a robot's program.
var mediaTypePattern = regexp.MustCompile("^[-\\w!#$%&'*+.^`{|}~]+/[-\\w!#$%&'*+.^`{|}~]+$")

// ValidateContentTypes checks that each pattern of the list at position has the form "type/subtype" or "type/*".
func ValidateContentTypes(patterns []string, position yamlfile.Position) error {
	for index, pattern := range patterns {
		if !mediaTypePattern.MatchString(pattern) || strings.HasPrefix(pattern, "*") || len(pattern) > message.MaxContentTypeLength {
			return position.Index(index).Errorf("content type %q must have the form type/subtype or type/*", pattern)
		}
	}
	return nil
}

// DescribeCapabilities is the inverse of Capabilities.Convert.
func DescribeCapabilities(capabilities *identity.Capabilities) Capabilities {
	return Capabilities{
		Formats:      []int{1, 2}[:capabilities.MaxFormat],
		Rate:         units.BitRate(8 * capabilities.BytesPerSecond),
		Buffer:       units.Bytes(capabilities.BufferBytes),
		MTU:          int(capabilities.DatagramBytes) + PacketHeaderBytes,
		ContentTypes: capabilities.ContentTypes,
	}
}

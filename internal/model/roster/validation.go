package roster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/api/validate/content"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Bounds of one roster.
const (
	MaxMemberCount       = uint64(memberset.MaxIndex) + 1
	MaxZoneCount         = 4096
	MaxVoterCount        = 9
	MaxLabelCount        = 32
	MaxRevokedTokenCount = 4096
	MaxTokenIDLength     = 127

	// maxLabelKeyLength allows a DNS subdomain, a slash and a name.
	maxLabelKeyLength = 253 + 1 + message.MaxNameLength
)

// Validate checks a roster that an operator supplied.
func (r *Roster) Validate() error {
	if err := cmp.Or(message.ValidateName("site", r.Site), ValidateZones(r.Zones)); err != nil {
		return err
	}
	if uint64(len(r.Members)) > MaxMemberCount {
		return fmt.Errorf("site %s has %d members, more than the limit of %d", r.Site, len(r.Members), MaxMemberCount)
	}
	if len(r.Voters) == 0 || len(r.Voters) > MaxVoterCount {
		return fmt.Errorf("site %s has %d voters and needs 1 to %d", r.Site, len(r.Voters), MaxVoterCount)
	}
	if err := r.Settings.Validate(); err != nil && !r.Settings.IsZero() {
		return fmt.Errorf("settings of site %s: %w", r.Site, err)
	}
	names := make(map[string]bool, len(r.Members))
	for i := range r.Members {
		member := &r.Members[i]
		if member.Removed {
			continue
		}
		if err := cmp.Or(member.Validate(), r.CheckZonesDeclared(member.InitialZones)); err != nil {
			return fmt.Errorf("member %d of site %s: %w", i, r.Site, err)
		}
		if names[member.Name] {
			return fmt.Errorf("name %q occurs twice in site %s", member.Name, r.Site)
		}
		names[member.Name] = true
	}
	return nil
}

// Validate checks the fields that do not depend on the member's site.
func (m *Member) Validate() error {
	if m.Role > identity.Gateway {
		return fmt.Errorf("role %d must be leaf, relay or gateway", uint8(m.Role))
	}
	if m.Role >= identity.Relay && !m.Address.IsValid() {
		return fmt.Errorf("address is required for %s, which has role %s", m.Name, m.Role)
	}
	return cmp.Or(message.ValidateName("name", m.Name), message.ValidateName("class", m.Class), ValidateLabels(m.Labels), ValidateZones(m.InitialZones))
}

// ValidateZones checks the number and the names of a site's zones.
func ValidateZones(zones []string) error {
	if len(zones) > MaxZoneCount {
		return fmt.Errorf("%d zones exceed the limit of %d", len(zones), MaxZoneCount)
	}
	for _, zone := range zones {
		if err := message.ValidateName("zone", zone); err != nil {
			return err
		}
	}
	return nil
}

// CheckZoneSpellings refuses a zone of added that declared and the earlier ones have only in another letter case.
// A door would close it, and find it clear while robots move in the other.
func CheckZoneSpellings(declared, added []string) error {
	spellings := map[string]string{}
	for _, zone := range declared {
		spellings[strings.ToLower(zone)] = zone
	}
	for _, zone := range added {
		if known, isKnown := spellings[strings.ToLower(zone)]; isKnown && known != zone && !slices.Contains(declared, zone) {
			return fmt.Errorf("zone %q differs only in letter case from the zone %q: spell both alike", zone, known)
		}
		spellings[strings.ToLower(zone)] = zone
	}
	return nil
}

// CheckZonesDeclared returns an error unless the site has declared each of zones.
func (r *Roster) CheckZonesDeclared(zones []string) error {
	for _, zone := range zones {
		if !slices.Contains(r.Zones, zone) {
			return fmt.Errorf("zone %q is not declared in site %s", zone, r.Site)
		}
	}
	return nil
}

// ValidateLabels checks user labels: Kubernetes syntax, and none of the built-in keys.
func ValidateLabels(labels map[string]string) error {
	if len(labels) > MaxLabelCount {
		return fmt.Errorf("%d labels exceed the limit of %d", len(labels), MaxLabelCount)
	}
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		if slices.Contains([]string{NameKey, SiteKey, ClassKey, ZoneKey}, key) {
			return fmt.Errorf("label key %q is built in and cannot be set", key)
		}
		if problems := append(content.IsLabelKey(key), content.IsLabelValue(labels[key])...); len(problems) > 0 {
			return fmt.Errorf("label %q with value %q: %s", key, labels[key], strings.Join(problems, "; "))
		}
	}
	return nil
}

package roster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

// Bounds and defaults of Settings.
const (
	MaxClassCount = 64
	// MaxTimeZoneLength bounds Settings.TimeZone.
	MaxTimeZoneLength = 64
	// MaxValidity bounds the ttl of a position, and the sum of the durations of a StopGuarantee. A resume waits that
	// long for what a replaced history may have granted.
	MaxValidity = time.Minute
	// MaxStopDuration bounds each duration of a StopGuarantee.
	MaxStopDuration = MaxValidity
	MaxHistory      = 365 * 24 * time.Hour
	DefaultHistory  = 15 * time.Minute
)

// Settings has what the answers of a site's ledger depend on, so that they are the same whichever voter leads.
// Its slice and its map are replaced, never modified.
type Settings struct {
	// RobotClasses lists the classes whose members must confirm for clearance. It is required.
	RobotClasses []string
	// Classes has the declarations of the classes that make any.
	Classes map[string]ClassSettings
	// History is how long status and idempotency key outlive retention. Zero means DefaultHistory.
	History time.Duration
	// PositionsNeverLapse keeps each position valid until it is changed.
	PositionsNeverLapse bool
	// TimeZone is the IANA name of the zone in which the windows of rollouts count, or empty.
	TimeZone string
}

// ClassSettings is what the fleet declares about the application of a class.
type ClassSettings struct {
	// ZoneState means that the application reads zone state.
	ZoneState bool
	// StopGuarantee is nil unless the class has one. It requires ZoneState.
	StopGuarantee *StopGuarantee
	// ZonesOnly means that only zone state gates the application's motion, so that it may move while it lacks other
	// safety messages. It requires ZoneState.
	ZonesOnly bool
	// ReportsPosition allows each member to report its own position, which can make a zone clear.
	ReportsPosition bool
}

// StopGuarantee declares that a robot stands still within BrakingTime once its staleness reaches MaxStaleness.
type StopGuarantee struct {
	MaxStaleness, BrakingTime time.Duration
}

// Implies reports whether an application that meets c also meets other.
func (c ClassSettings) Implies(other ClassSettings) bool {
	own, required := c.StopGuarantee, other.StopGuarantee
	return (c.ZoneState || !other.ZoneState) && (c.ZonesOnly || !other.ZonesOnly) && (c.ReportsPosition || !other.ReportsPosition) &&
		(required == nil || own != nil && own.MaxStaleness <= required.MaxStaleness && own.BrakingTime <= required.BrakingTime)
}

// IsZero reports whether the settings are absent, as in a roster of an earlier release.
func (s *Settings) IsZero() bool {
	return len(s.RobotClasses) == 0 && len(s.Classes) == 0 && s.History == 0 && !s.PositionsNeverLapse
}

// FindShortenedStopTime returns the longest max_staleness plus braking_time among the guarantees of s that next shortens or withdraws, or 0.
func (s *Settings) FindShortenedStopTime(next *Settings) (longest time.Duration) {
	for name, class := range s.Classes {
		current, replacement := class.StopGuarantee, next.Classes[name].StopGuarantee
		if current != nil && (replacement == nil || replacement.MaxStaleness < current.MaxStaleness || replacement.BrakingTime < current.BrakingTime) {
			longest = max(longest, current.MaxStaleness+current.BrakingTime)
		}
	}
	return longest
}

// GetHistory returns History or its default.
func (s *Settings) GetHistory() time.Duration { return cmp.Or(s.History, DefaultHistory) }

// Validate checks settings that an operator supplied.
func (s *Settings) Validate() error {
	if len(s.RobotClasses) == 0 {
		return errors.New("robot_classes must name at least one class")
	}
	if count := max(len(s.RobotClasses), len(s.Classes)); count > MaxClassCount {
		return fmt.Errorf("%d classes exceed the limit of %d", count, MaxClassCount)
	}
	if len(s.TimeZone) > MaxTimeZoneLength {
		return fmt.Errorf("time_zone of %d bytes exceeds the limit of %d", len(s.TimeZone), MaxTimeZoneLength)
	}
	if s.History < 0 || s.History > MaxHistory {
		return fmt.Errorf("history %s must be between 0 and %s", s.History, MaxHistory)
	}
	for _, name := range slices.Concat(s.RobotClasses, s.listClassNames()) {
		if err := message.ValidateName("class", name); err != nil {
			return err
		}
		if err := s.Classes[name].Validate(); err != nil {
			return fmt.Errorf("class %s: %w", name, err)
		}
	}
	return nil
}

// Validate checks the declarations that require ZoneState.
func (c ClassSettings) Validate() error {
	switch guarantee := c.StopGuarantee; {
	case c.ZonesOnly && !c.ZoneState:
		return errors.New("zones_only requires zone_state")
	case guarantee == nil:
		return nil
	case !c.ZoneState:
		return errors.New("stop_guarantee requires zone_state")
	case guarantee.MaxStaleness <= 0 || guarantee.MaxStaleness > MaxStopDuration:
		return fmt.Errorf("max_staleness %s must be positive and at most %s", guarantee.MaxStaleness, MaxStopDuration)
	case guarantee.BrakingTime <= 0 || guarantee.BrakingTime > MaxStopDuration:
		return fmt.Errorf("braking_time %s must be positive and at most %s", guarantee.BrakingTime, MaxStopDuration)
	case guarantee.MaxStaleness+guarantee.BrakingTime > MaxValidity:
		return fmt.Errorf("max_staleness %s and braking_time %s must together be at most %s",
			guarantee.MaxStaleness, guarantee.BrakingTime, MaxValidity)
	default:
		return nil
	}
}

func (s *Settings) listClassNames() []string { return slices.Sorted(maps.Keys(s.Classes)) }

// Describe returns every setting as KEY=VALUE, for the audit trail. The linker would keep a method named String in a robot's program.
func (s *Settings) Describe() string {
	var text strings.Builder
	fmt.Fprintf(&text, "robot_classes=%s history=%s positions_lapse=%t", strings.Join(s.RobotClasses, ","), s.GetHistory(), !s.PositionsNeverLapse)
	if s.TimeZone != "" {
		text.WriteString(" time_zone=" + s.TimeZone)
	}
	for _, name := range s.listClassNames() {
		fmt.Fprintf(&text, " %s.zone_state=%t", name, s.Classes[name].ZoneState)
		if guarantee := s.Classes[name].StopGuarantee; guarantee != nil {
			fmt.Fprintf(&text, " %[1]s.max_staleness=%[2]s %[1]s.braking_time=%[3]s", name, guarantee.MaxStaleness, guarantee.BrakingTime)
		}
		if s.Classes[name].ZonesOnly {
			fmt.Fprintf(&text, " %s.zones_only=true", name)
		}
		if s.Classes[name].ReportsPosition {
			fmt.Fprintf(&text, " %s.reports_position=true", name)
		}
	}
	return text.String()
}

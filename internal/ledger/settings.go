package ledger

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/model/roster"
)

// getSettings returns the site's settings, which the caller must not modify.
func (s *siteTable) getSettings() *roster.Settings {
	return &s.own.getRoster().Settings
}

// AddMissingSettings returns site, or if it has no settings, a copy with those that limits configure.
func AddMissingSettings(site *roster.Roster, limits Limits) *roster.Roster {
	if !site.Settings.IsZero() {
		return site
	}
	completed, limits := *site, limits.WithDefaults()
	completed.Settings = roster.Settings{RobotClasses: limits.RobotClasses, History: limits.History}
	return &completed
}

func (s *state) setSettings(request *SetSettings) *Error {
	if version := s.own.getRoster().Version; request.IfRosterVersion != 0 && request.IfRosterVersion != version {
		return errorf(Conflict, "roster_version", "roster_version %d is not the current one, %d", request.IfRosterVersion, version)
	}
	settings := request.Settings
	settings.PositionsNeverLapse = *cmp.Or(request.PositionsNeverLapse, &s.getSettings().PositionsNeverLapse)
	return s.installSettings(settings)
}

func (s *state) installSettings(settings roster.Settings) *Error {
	next := s.own.getRoster().CloneNextVersion()
	next.FormerStopTime = max(next.FormerStopTime, next.Settings.FindShortenedStopTime(&settings))
	switchesLapsing := next.Settings.PositionsNeverLapse != settings.PositionsNeverLapse
	next.Settings = settings
	if err := s.growRoster(next); err != nil {
		return err
	}
	s.weakenGuarantees()
	if switchesLapsing {
		s.switchLapsing()
	}
	return nil
}

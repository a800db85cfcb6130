package ledger

import "github.com/kernwick/kernwick/internal/model/roster"

// getSettings returns the site's settings, which the caller must not modify.
// Unless isUpgraded, they are not replicated, and only reads may depend on them.
func (s *siteTable) getSettings() *roster.Settings {
	if s.isUpgraded() {
		return &s.own.getRoster().Settings
	}
	return s.observer.combineAnnouncements()
}

func (s *state) setSettings(request *SetSettings) *Error {
	if version := s.own.getRoster().Version; request.IfRosterVersion != 0 && request.IfRosterVersion != version {
		return errorf(Conflict, "roster_version", "roster_version %d is not the current one, %d", request.IfRosterVersion, version)
	}
	settings := request.Settings
	settings.PositionsNeverLapse = s.getSettings().PositionsNeverLapse
	s.recordSettingsEdit()
	return s.installSettings(settings)
}

func (s *state) installSettings(settings roster.Settings) *Error {
	next := s.own.getRoster().CloneNextVersion()
	s.addEdit(next)
	if s.hasRevisedRules() {
		next.FormerStopTime = max(next.FormerStopTime, next.Settings.FindShortenedStopTime(&settings))
	}
	next.Settings = settings
	err := s.growRoster(next)
	if err == nil && s.hasRevisedRules() {
		s.weakenGuarantees()
	}
	return err
}

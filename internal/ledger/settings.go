package ledger

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/model/roster"
)

// getSettings returns the site's settings, which the caller must not modify.
func (s *siteTable) getSettings() *roster.Settings {
	return &s.own.getRoster().Settings
}

// chooseFirstSettings returns this voter's configured settings if offered would begin the ledger without any, and otherwise nil.
func (r *Replica) chooseFirstSettings(offered *roster.Roster) *roster.Settings {
	if offered.Site != r.config.Site || r.state.own != nil || !offered.Settings.IsZero() {
		return nil
	}
	return &roster.Settings{RobotClasses: r.config.Limits.RobotClasses, History: r.config.Limits.History}
}

// applyFirstSettings is part of the command that installs the own roster, so no other command sees a site without settings.
func (s *state) applyFirstSettings(settings *roster.Settings) *Error {
	if settings == nil || s.own == nil || !s.getSettings().IsZero() {
		return nil
	}
	return s.installSettings(*settings)
}

func (s *state) setSettings(request *SetSettings) *Error {
	if version := s.own.getRoster().Version; request.IfRosterVersion != 0 && request.IfRosterVersion != version {
		return errorf(Conflict, "roster_version", "roster_version %d is not the current one, %d", request.IfRosterVersion, version)
	}
	settings := request.Settings
	settings.PositionsNeverLapse = *cmp.Or(request.PositionsNeverLapse, &s.getSettings().PositionsNeverLapse)
	s.recordSettingsEdit()
	return s.installSettings(settings)
}

func (s *state) installSettings(settings roster.Settings) *Error {
	next := s.own.getRoster().CloneNextVersion()
	s.addEdit(next)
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

package ledger

import "github.com/kernwick/kernwick/internal/roster"

// getSettings returns the site's settings, which are zero unless isUpgraded. The caller must not modify them.
func (s *state) getSettings() *roster.Settings { return &s.own.getRoster().Settings }

// isUpgraded reports whether the ledger has settings, which implies that no voter runs release 0.1.
// Until then a command must change the state, audit events included, exactly as that release does.
func (s *state) isUpgraded() bool { return s.own != nil && !s.getSettings().IsZero() }

// checkUpgraded refuses an operation that a voter on release 0.1 would apply differently.
func (s *state) checkUpgraded(operation string) *Error {
	if s.isUpgraded() {
		return nil
	}
	return errorf(Conflict, "", "%s requires that every voter of site %s is upgraded and running", operation, s.siteName)
}

func (s *state) setSettings(request *SetSettings) *Error {
	if version := s.own.getRoster().Version; request.IfRosterVersion != 0 && request.IfRosterVersion != version {
		return errorf(Conflict, "roster_version", "roster_version %d is not the current one, %d", request.IfRosterVersion, version)
	}
	settings := request.Settings
	settings.PositionsNeverLapse = s.getSettings().PositionsNeverLapse
	return s.installSettings(settings)
}

func (s *state) installSettings(settings roster.Settings) *Error {
	next := s.own.getRoster().CloneNextVersion()
	next.Settings = settings
	return s.growRoster(next)
}

// getSettings returns the settings by which the leader answers.
func (r *Replica) getSettings() *roster.Settings {
	if r.state.isUpgraded() {
		return r.state.getSettings()
	}
	return &roster.Settings{RobotClasses: r.config.Limits.RobotClasses, History: r.config.Limits.History}
}

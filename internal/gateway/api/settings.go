package api

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// builtinRobotClass is the class that robot_classes must name while the site has a member of it.
const builtinRobotClass = "robot"

func (x *exchange) getSettings() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	response, err := x.callLedger(site.Site, &protocol.Request{Operation: &protocol.HealthQuery{}}, ledgerTimeout)
	if err != nil {
		return err
	}
	settings := ConvertSettings(&response.Health.Settings)
	settings.RosterVersion = response.Health.RosterVersion
	return writeJSON(x, http.StatusOK, settings)
}

// settingsChange tells an absent positions_never_lapse, which keeps the site's value, from false.
type settingsChange struct {
	client.Settings
	PositionsNeverLapse *bool `json:"positions_never_lapse"`
}

func (x *exchange) setSettings() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	body, err := readJSON[settingsChange](x)
	if err != nil {
		return err
	}
	change := &protocol.SetSettings{IfRosterVersion: body.RosterVersion, PositionsNeverLapse: body.PositionsNeverLapse}
	if change.Settings, err = parseSettings(&body.Settings, site); err != nil {
		return err
	}
	if _, err := x.callLedger(site.Site, &protocol.Request{Operation: change}, ledgerTimeout); err != nil {
		return err
	}
	x.waitForRosters(func(rosters []*roster.Roster) bool {
		return roster.FindSite(site.Site, rosters).Version > max(site.Version, body.RosterVersion)
	})
	return x.getSettings()
}

// addGenesisSettings gives the roster of a new site, which has its members, the requested settings.
// If newSettings is nil, the site waits for every class that is a robot in any other site.
func (x *exchange) addGenesisSettings(genesis *roster.Roster, newSettings *client.Settings) (err error) {
	if newSettings != nil {
		genesis.Settings, err = parseSettings(newSettings, genesis)
		return err
	}
	genesis.Settings = InheritSettings(roster.Settings{RobotClasses: []string{builtinRobotClass}}, x.rosters, x.limits)
	return nil
}

// InheritSettings adds the robot classes of every site of the fleet to settings and, unless
// settings has one, the longest history. limits stands for a site that has no settings yet.
func InheritSettings(settings roster.Settings, fleet []*roster.Roster, limits protocol.Limits) roster.Settings {
	robotClasses, isHistoryStated := slices.Clone(settings.RobotClasses), settings.History != 0
	for _, site := range fleet {
		other := site.Settings
		if other.IsZero() {
			other.RobotClasses, other.History = limits.WithDefaults().RobotClasses, limits.History
		}
		robotClasses = append(robotClasses, other.RobotClasses...)
		if !isHistoryStated {
			settings.History = max(settings.History, other.GetHistory())
		}
	}
	slices.Sort(robotClasses)
	settings.RobotClasses = slices.Compact(robotClasses)
	return settings
}

func parseSettings(body *client.Settings, site *roster.Roster) (roster.Settings, error) {
	settings := roster.Settings{RobotClasses: body.RobotClasses, History: time.Duration(body.History), Classes: map[string]roster.ClassSettings{}}
	if _, err := time.LoadLocation(body.TimeZone); err != nil || body.TimeZone == "Local" {
		return settings, newProblem(http.StatusUnprocessableEntity, "time_zone", body.TimeZone, "must be an IANA name such as Europe/Amsterdam or UTC")
	}
	settings.TimeZone = body.TimeZone
	for name, class := range body.Classes {
		declared := roster.ClassSettings{ZoneState: class.ZoneState, ZonesOnly: class.ZonesOnly, ReportsPosition: class.ReportsPosition}
		if guarantee := class.StopGuarantee; guarantee != nil {
			declared.StopGuarantee = &roster.StopGuarantee{MaxStaleness: time.Duration(guarantee.MaxStaleness), BrakingTime: time.Duration(guarantee.BrakingTime)}
		}
		if declared != (roster.ClassSettings{}) {
			settings.Classes[name] = declared
		}
	}
	if err := settings.Validate(); err != nil {
		return settings, wrapProblem(http.StatusUnprocessableEntity, "settings", settings.Describe(), err)
	}
	index := slices.IndexFunc(site.Members, func(member roster.Member) bool { return member.Class == builtinRobotClass })
	if index >= 0 && !slices.Contains(settings.RobotClasses, builtinRobotClass) {
		return settings, newProblem(http.StatusUnprocessableEntity, "robot_classes", strings.Join(settings.RobotClasses, ","),
			"omits the class %s, so clearance would not wait for %s", builtinRobotClass, site.Members[index].Name)
	}
	return settings, nil
}

// ConvertSettings returns settings in the form of the API.
func ConvertSettings(settings *roster.Settings) *client.Settings {
	result := &client.Settings{
		RobotClasses: settings.RobotClasses, History: client.Duration(settings.GetHistory()), PositionsNeverLapse: settings.PositionsNeverLapse,
		Classes: map[string]client.ClassSettings{}, TimeZone: settings.TimeZone,
	}
	for name, class := range settings.Classes {
		declared := client.ClassSettings{ZoneState: class.ZoneState, ZonesOnly: class.ZonesOnly, ReportsPosition: class.ReportsPosition}
		if guarantee := class.StopGuarantee; guarantee != nil {
			declared.StopGuarantee = &client.StopGuarantee{MaxStaleness: client.Duration(guarantee.MaxStaleness), BrakingTime: client.Duration(guarantee.BrakingTime)}
		}
		result.Classes[name] = declared
	}
	return result
}

package main

import (
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// importOptions holds the flags of `members import`.
type importOptions struct {
	issuerOptions
	defaultSite     string
	nonRobotClasses []string
	isDryRun        bool
}

// importReport is the result of `members import`.
type importReport struct {
	Enrolled []importedMember `json:"enrolled"`
	// Existing names the rows that were members already, and are unchanged.
	Existing []string `json:"existing"`
	IsDryRun bool     `json:"dry_run,omitempty"`
}

type importedMember struct {
	Name   string            `json:"name"`
	Site   string            `json:"site"`
	Class  string            `json:"class"`
	Zones  []string          `json:"zones,omitempty"`
	Labels map[string]string `json:"labels,omitempty"`
}

func newMembersImportCommand() *cobra.Command {
	var options importOptions
	command := &cobra.Command{
		Use: "import DEVICES.csv --dir FLEET_DIRECTORY", Short: "Enroll the devices of a spreadsheet, and write their configurations",
		Long: "Enroll the devices of a CSV file in a running fleet, and write their configuration directories.\n" +
			"The columns are name and class, and optionally site, zone, address and label:KEY.\n\n" +
			"If any row is invalid, the command lists the errors and changes nothing. It skips the rows that\n" +
			"are members already, so repeat it after an interruption or after adding rows.",
		Args: cobra.ExactArgs(1), PreRunE: rejectEmptyFlags,
	}
	command.Flags().StringVar(&options.defaultSite, "site", "", "site of the rows that name none")
	command.Flags().StringSliceVar(&options.nonRobotClasses, "not-robot", nil, "`classes`, new to the fleet, for which clearance need not wait")
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "only check the file")
	options.addSigningFlags(command)
	return addAPIAction(command, func(api *connection, arguments []string) error { return options.importMembers(api, arguments[0]) })
}

func (o *importOptions) importMembers(api *connection, path string) error {
	issuer, err := o.openIssuer(api)
	if err != nil {
		return err
	}
	list, err := fleet.LoadDeviceList(path, o.fleetDirectory, o.defaultSite, issuer.Rosters)
	if err != nil {
		return err
	}
	staging, err := fleet.OpenStaging(o.fleetDirectory, issuer.Rosters)
	if err != nil {
		return err
	}
	defer staging.Close()
	if err := api.rejectBlockingNames(list, issuer.Rosters); err != nil {
		return err
	}
	report := o.selectNewMembers(list, staging, issuer.Rosters)
	printNotes(api.command, list.Notes)
	if len(list.Errors) > 0 {
		return fmt.Errorf("nothing is enrolled, because of these errors:\n%w", list.Errors)
	}
	warnOfUnpositionedRobots(api.command, issuer.Rosters, list.Members...)
	text := fmt.Sprintf("%d members are new, and %d exist already", len(report.Enrolled), len(report.Existing))
	if !o.isDryRun && len(list.Members) > 0 {
		if err := api.enrollAndInstall(issuer, staging, list.Members); err != nil {
			return fmt.Errorf("the import is incomplete, and repeating the command continues it: %w", err)
		}
		text = fmt.Sprintf("enrolled %d members; %d existed already. Copy the directory of each from %s to its device",
			len(report.Enrolled), len(report.Existing), fleet.GetNodeDirectory(o.fleetDirectory, ""))
	}
	return printSentence(&api.printer, report, text)
}

// rejectBlockingNames adds an error to list for each row that names a removed robot of its site that is not off site.
func (c *connection) rejectBlockingNames(list *fleet.DeviceList, rosters []*roster.Roster) error {
	type qualifiedName struct{ site, name string }
	isRemovedRobot := map[qualifiedName]bool{}
	for _, site := range rosters {
		for _, member := range site.Members {
			isRemovedRobot[qualifiedName{site.Site, member.Name}] = member.Removed && slices.Contains(site.Settings.RobotClasses, member.Class)
		}
	}
	var requestErr error
	list.FilterMembers(func(member *fleet.Member) (bool, error) {
		if requestErr != nil || !isRemovedRobot[qualifiedName{member.Site, member.Name}] {
			return true, nil
		}
		var previous *client.Member
		if previous, requestErr = c.GetMember(c.command.Context(), member.Site+"/"+member.Name); requestErr == nil && previous.Removed && !previous.OffSite {
			return false, fmt.Errorf("name %q belongs to a removed robot that still blocks clearance; once its node no longer runs in site %s, "+
				"run `kernwick members remove %[2]s/%[1]s --off-site`", member.Name, member.Site)
		}
		return true, nil
	})
	return requestErr
}

// selectNewMembers leaves in list the members that need an enrollment or a directory.
func (o *importOptions) selectNewMembers(list *fleet.DeviceList, staging *fleet.Staging, rosters []*roster.Roster) *importReport {
	names := make([]string, len(list.Members))
	for i := range list.Members {
		names[i] = list.Members[i].Name
	}
	report := &importReport{Enrolled: []importedMember{}, Existing: []string{}, IsDryRun: o.isDryRun}
	existing, classErrors := roster.LocateMembers(names, rosters), map[[2]string]error{}
	addedBySite := map[string][]roster.Member{}
	list.FilterMembers(func(member *fleet.Member) (bool, error) {
		known, isMember := existing[member.Name]
		nodeDirectory, classKey := fleet.GetNodeDirectory(o.fleetDirectory, member.Name), [2]string{member.Site, member.Class}
		switch {
		case isMember && (known.Site != member.Site || known.Class != member.Class):
			return false, fmt.Errorf("name %q already belongs to a member of class %s in site %s", member.Name, known.Class, known.Site)
		case isMember && !staging.IsUnfinished(known.Site, known.Member):
			report.Existing = append(report.Existing, member.Name)
			if !containsLabels(known.Labels, member.Labels) {
				list.Notes = append(list.Notes, fmt.Sprintf("%s keeps its labels [%s]; `kernwick members label` changes them", member.Name, formatLabels(known.Labels)))
			}
			return false, nil
		case fleet.HoldsNode(nodeDirectory):
			return false, fmt.Errorf("%s already holds a node, which is never overwritten", nodeDirectory)
		}
		if _, isChecked := classErrors[classKey]; !isChecked && !slices.Contains(o.nonRobotClasses, member.Class) {
			classErrors[classKey] = o.checkRobotClass(member.Class, member.Site, rosters)
		}
		if !isMember {
			addedBySite[member.Site] = append(addedBySite[member.Site], member.Describe(identity.PublicKey{}))
		}
		report.Enrolled = append(report.Enrolled, importedMember{member.Name, member.Site, member.Class, member.Zones, member.Labels})
		return true, classErrors[classKey]
	})
	for _, site := range slices.Sorted(maps.Keys(addedBySite)) {
		if err := protocol.CheckRosterCapacity(roster.FindSite(site, rosters), addedBySite[site]); err != nil {
			list.Errors = append(list.Errors, err)
		}
	}
	return report
}

func containsLabels(labels, subset map[string]string) bool {
	for key, value := range subset {
		if labels[key] != value {
			return false
		}
	}
	return true
}

// enrollAndInstall enrolls members, which are grouped by site, and writes their directories.
func (c *connection) enrollAndInstall(issuer *fleet.Issuer, staging *fleet.Staging, members []fleet.Member) error {
	for i := range members {
		members[i].PrivateKey = staging.DeriveKey(members[i].Site, members[i].Name)
	}
	err := staging.SaveKeys()
	for rest := members; len(rest) > 0 && err == nil; {
		count := slices.IndexFunc(rest, func(member fleet.Member) bool { return member.Site != rest[0].Site })
		if count < 0 {
			count = len(rest)
		}
		rest, err = rest[count:], c.enrollBatch(rest[:count])
	}
	if err == nil {
		issuer.Rosters, err = c.fetchRostersWith(members...)
	}
	if err == nil {
		err = staging.InstallNodes(issuer, members)
	}
	if err != nil {
		return err
	}
	return staging.DeleteSeed(issuer.Rosters)
}

// enrollBatch sets the indexes of members, which belong to one site. It divides a batch that exceeds one log entry.
func (c *connection) enrollBatch(members []fleet.Member) error {
	enrollments := make([]client.Enrollment, len(members))
	for i, member := range fleet.DescribeMembers(members) {
		enrollments[i] = describeEnrollment(&member)
	}
	list, err := c.EnrollMembers(c.command.Context(), members[0].Site, enrollments)
	if half := len(members) / 2; half > 0 && client.GetStatusCode(err) == http.StatusRequestEntityTooLarge {
		if err := c.enrollBatch(members[:half]); err != nil {
			return err
		}
		return c.enrollBatch(members[half:])
	} else if err != nil {
		return err
	}
	for i := range members {
		members[i].Index = memberset.Index(list.Members[i].Index)
	}
	return nil
}

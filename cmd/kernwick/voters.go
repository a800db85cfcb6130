package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
)

func isVoterWorking(voter client.Voter) bool { return voter.Reachable && !voter.StorageFailed }

func isVoterActive(voter client.Voter) bool {
	return isVoterWorking(voter) && !voter.Recovering && !voter.Leaving
}

func countActiveVoters(site *client.Site) (count int) {
	for _, voter := range site.Voters {
		if isVoterActive(voter) {
			count++
		}
	}
	return count
}

func listStayingVoters(site *client.Site) (names []string) {
	for _, voter := range site.Voters {
		if !voter.Leaving {
			names = append(names, voter.Name)
		}
	}
	return names
}

// listVoterAdvice returns a line for each voter that is not active, or for every voter of a site without a quorum.
func listVoterAdvice(site *client.Site) (lines []string) {
	if !site.Quorum {
		advice := cmp.Or(site.Advice, "start or reconnect its voters; if some are lost permanently, see `kernwick sites recover --help`")
		lines = append(lines, fmt.Sprintf("%s: no quorum: %s.\n", site.Name, advice))
	}
	for _, voter := range site.Voters {
		if !site.Quorum || !isVoterActive(voter) {
			lines = append(lines, fmt.Sprintf("%s: voter %s %s.\n", site.Name, voter.Name, describeVoter(voter, site)))
		}
	}
	return lines
}

func describeVoter(voter client.Voter, site *client.Site) string {
	hasQuorum := site.Quorum
	missing := fmt.Sprintf("lacks %d log entries and %s of payloads", voter.Lag, humanize.IBytes(voter.MissingBytes))
	switch {
	case voter.Leaving:
		return "leaves once the others have caught up"
	case !voter.Reachable && hasQuorum:
		return "is unreachable. Start it, upgrade it if it runs an earlier release, or see `kernwick gateways replace --help`"
	case !voter.Reachable:
		return "is unreachable, or runs a release that is too old for this ledger"
	case voter.StorageFailed:
		return "has a full or failing disk"
	case site.Condition == client.ConditionNeedsUpgrade && voter.LastIndex == 0:
		return "is reachable; only the upgrade reads the log of an earlier release"
	case !hasQuorum && voter.LastIndex == 0:
		return "is reachable, and has no log"
	case !hasQuorum:
		return fmt.Sprintf("is reachable; its log (%s) ends at index %d of history %d, and it %s", voter.Log, voter.LastIndex, voter.History, missing)
	case voter.Lag == 0 && voter.MissingBytes == 0:
		return "is catching up"
	}
	return "is catching up: it " + missing
}

// changeVoters sets the voters of a site, and reports the progress until they have all data, however long they copy it.
func (c *connection) changeVoters(siteName string, voters []string) error {
	ctx, result := c.command.Context(), make(chan error, 1)
	go func() { result <- c.SetVoters(ctx, siteName, voters) }()
	var requestErr error
	for progressAt := time.Now(); requestErr == nil || time.Since(progressAt) < voterStallTimeout; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case requestErr = <-result:
			if !errors.Is(requestErr, client.ErrOutcomeUnknown) {
				return requestErr
			}
		case <-time.After(voterProgressInterval):
		}
		site, err := c.GetSite(ctx, siteName)
		if err != nil || !site.Quorum || !slices.Equal(slices.Sorted(slices.Values(listStayingVoters(site))), slices.Sorted(slices.Values(voters))) {
			continue
		}
		if !slices.ContainsFunc(site.Voters, func(voter client.Voter) bool { return voter.Recovering || voter.Leaving }) {
			return nil
		}
		fmt.Fprint(c.command.ErrOrStderr(), strings.Join(listVoterAdvice(site), ""))
		if slices.ContainsFunc(site.Voters, func(voter client.Voter) bool { return isVoterWorking(voter) && voter.Recovering }) {
			progressAt = time.Now()
		}
	}
	return requestErr
}

func newSitesVotersCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-voters SITE GATEWAY...", Short: "Replace the voters of a site's ledger", Args: cobra.MinimumNArgs(2),
		Long: "Replace the voters of a site's ledger, and wait until they have copied its log, retained payloads and audit log.\n" +
			"The old voters stay until then. The change continues if the command is interrupted.",
	}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		site, voters := arguments[0], arguments[1:]
		if err := api.changeVoters(site, voters); err != nil {
			return err
		}
		return printSentence(&api.printer, client.VoterList{Voters: voters}, fmt.Sprintf("the voters of site %s are %v", site, voters))
	})
}

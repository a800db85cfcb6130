package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

// resumeResult is the output of sites resume.
type resumeResult struct {
	Site string `json:"site"`
	// WasHeld is false if the site was already serving.
	WasHeld     bool     `json:"was_held"`
	ClosedZones []string `json:"closed_zones"`
}

func newSitesResumeCommand() *cobra.Command {
	var absent []string
	var isChecked bool
	command := &cobra.Command{
		Use: "resume SITE [--absent NAME]...", Short: "End the hold of a recovered or upgraded site", Args: cobra.ExactArgs(1),
		Long: "Let the robots of a held site move again, and its zones be clear.\n\n" +
			"A recovery can lose closures, so first close every zone in which a person is. Every robot must have reached\n" +
			"the new history and have a position in it, or be switched off and named in --absent. If the replaced history\n" +
			"may still run, the command then waits about a minute. On a terminal it asks you to check the closed zones.",
	}
	command.Flags().StringSliceVar(&absent, "absent", nil, "`NAME` of a robot that is switched off or off site; repeatable")
	command.Flags().BoolVarP(&isChecked, "yes", "y", false, "do not ask whether every occupied zone is closed")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		result, err := api.resumeSite(arguments[0], absent, !isChecked && isTerminalInput(command.InOrStdin()))
		if err != nil {
			return err
		}
		sentence := fmt.Sprintf("site %s is serving again. %s", result.Site, describeClosedZones(result.ClosedZones))
		if !result.WasHeld {
			sentence = fmt.Sprintf("site %s is already serving", result.Site)
		}
		return printSentence(&api.printer, result, sentence)
	})
}

func (c *connection) resumeSite(site string, absent []string, isInteractive bool) (*resumeResult, error) {
	ctx := c.command.Context()
	for {
		phase, isReady, err := c.waitForHold(site, absent)
		if err != nil {
			return nil, err
		}
		// The ticket precedes the check, and the ledger refuses one from before the end of the wait.
		ticket, err := c.GetTicket(ctx, site)
		if err != nil {
			return nil, err
		}
		result := &resumeResult{Site: site, WasHeld: phase != client.PhaseServing}
		if result.ClosedZones, err = c.listClosedZones(site); err != nil || !result.WasHeld {
			return result, err
		}
		if isReady && isInteractive {
			if err := c.confirmClosedZones(result.ClosedZones); err != nil {
				return nil, err
			}
		}
		// If the site is not ready, the ledger's refusal says why.
		err = c.ResumeSite(ctx, site, client.Resumption{Absent: absent, Ticket: ticket})
		if status := client.GetStatusCode(err); !isReady || status != http.StatusConflict && status != http.StatusPreconditionFailed {
			return result, err
		}
		// A further robot has joined meanwhile, which has restarted the wait.
	}
}

// waitForHold returns once site is ready to resume, is not held, or has lacked a robot for robotJoinTimeout.
func (c *connection) waitForHold(site string, absent []string) (phase string, isReady bool, err error) {
	ctx, progressAt := c.command.Context(), time.Now()
	var previousCount int
	var announcedEnd time.Time
	for {
		current, err := c.GetSite(ctx, site)
		if err != nil {
			return "", false, err
		}
		awaitedCount := countAwaitedRobots(current.Hold, absent)
		if awaitedCount < previousCount {
			progressAt = time.Now()
		}
		previousCount = awaitedCount
		switch {
		case current.Phase == client.PhaseHalted:
			return "", false, errors.New(describePhase(current))
		case current.Phase == client.PhaseServing:
			return current.Phase, false, nil
		case current.Hold == nil || awaitedCount > 0:
			if time.Since(progressAt) > robotJoinTimeout {
				return current.Phase, false, nil
			}
		case current.Hold.RemainingWait == 0:
			return current.Phase, true, nil
		default:
			progressAt = time.Now()
			if remaining := time.Duration(current.Hold.RemainingWait); progressAt.Add(remaining).Sub(announcedEnd) > time.Second {
				announcedEnd = progressAt.Add(remaining)
				fmt.Fprintf(c.command.ErrOrStderr(), "waiting %s, until the positions and leases of the replaced history have ended\n",
					remaining.Round(time.Second))
			}
		}
		select {
		case <-time.After(holdPollInterval):
		case <-ctx.Done():
			return "", false, ctx.Err()
		}
	}
}

// countAwaitedRobots counts a robot once for each condition that it lacks. hold may be nil.
func countAwaitedRobots(hold *client.Hold, absent []string) int {
	if hold == nil {
		return 0
	}
	isAbsent := func(name string) bool { return slices.Contains(absent, name) }
	return len(slices.DeleteFunc(slices.Concat(hold.UnmarkedRobots, hold.UnpositionedRobots), isAbsent))
}

func (c *connection) listClosedZones(site string) ([]string, error) {
	states, err := c.ListZones(c.command.Context(), site, client.LevelDelivered)
	if err != nil {
		return nil, err
	}
	closed := []string{}
	for _, zone := range states.Zones {
		if zone.Closed {
			closed = append(closed, zone.Zone)
		}
	}
	return closed, nil
}

func describeClosedZones(names []string) string {
	if len(names) == 0 {
		return "No zone is closed."
	}
	return "Closed zones: " + strings.Join(names, ", ") + "."
}

func isTerminalInput(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	null, _ := os.Stat(os.DevNull)
	return err == nil && info.Mode()&os.ModeCharDevice != 0 && !os.SameFile(info, null)
}

func (c *connection) confirmClosedZones(names []string) error {
	fmt.Fprintf(c.command.ErrOrStderr(), "%s Robots will drive into every other zone.\nIs every zone with a person in it closed? [y/N] ",
		describeClosedZones(names))
	answer, _ := bufio.NewReader(c.command.InOrStdin()).ReadString('\n')
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
		return errors.New("the site stays held; close the occupied zones with `kernwick zones close`, then repeat this command")
	}
	return nil
}

// describePhase tells an operator what a site that is not serving needs. It returns "" for any other.
func describePhase(site *client.Site) string {
	switch {
	case site.Phase == client.PhaseHalted:
		return fmt.Sprintf("site %s is halted, because %s. No robot moves, no zone is clear, and changes are refused. "+
			"See `kernwick sites recover --help`", site.Name, textformat.SanitizeText(site.PhaseReason))
	case site.Hold == nil:
		return ""
	}
	text := fmt.Sprintf("site %s is held, because %s. No robot moves and no zone is clear. ", site.Name, textformat.SanitizeText(site.PhaseReason))
	if count := len(site.Hold.UnmarkedRobots); count > 0 {
		text += fmt.Sprintf("Robots that have not reached this history: %d. ", count)
	}
	return text + fmt.Sprintf("Report the positions, close the occupied zones, and run `kernwick sites resume %s`", site.Name)
}

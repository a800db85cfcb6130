package operator

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/migration"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// maxCaptureAttemptCount bounds the leaders that one backup asks.
const maxCaptureAttemptCount = 5

// Imported is the result of an upgrade or a restore.
type Imported struct {
	*migration.Prepared
	Charter *client.Charter
}

func (o *Operator) openSession(ctx context.Context, site string) *migration.Session {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	session := &migration.Session{Site: site, ID: binary.LittleEndian.Uint64(random[:]) | 1, IsConcurrent: true, Sleep: time.Sleep, Report: func(string, ...any) {}}
	if o.ReportProgress != nil {
		session.Report = o.ReportProgress
	}
	session.SendStep = func(step *protocol.Transfer) (*protocol.TransferResult, error) {
		answer, err := o.api.RunTransferStep(ctx, site, client.TransferStep{Data: protocol.EncodeRequest(&protocol.Request{Operation: step})})
		if err != nil {
			return nil, err
		}
		response, err := protocol.DecodeResponse(answer.Data)
		if err != nil || response.Transfer == nil {
			return nil, errors.Join(errors.New("the gateway runs another release than this command"), err)
		}
		return response.Transfer, nil
	}
	return session
}

func listVoterNames(site *client.Site) (names []string) {
	for _, voter := range site.Voters {
		names = append(names, voter.Name)
	}
	return names
}

// WriteBackup writes the export of a running site to output. After an error, output has a part of one at most.
func (o *Operator) WriteBackup(ctx context.Context, site string, output io.Writer) (summary *export.Summary, err error) {
	for attempt := range maxCaptureAttemptCount {
		time.Sleep(time.Duration(attempt) * 10 * retryInterval)
		var health *client.Site
		if health, err = o.api.GetSite(ctx, site); err != nil {
			return nil, err
		} else if !health.Quorum {
			return nil, fmt.Errorf("a backup of site %s needs a quorum: %s", site, health.Advice)
		}
		session := o.openSession(ctx, site)
		summary, err = session.WriteBackup(health.Leader, listVoterNames(health), output)
		// That status precedes the first byte: the gateway no longer leads, or is not ready.
		if session.Close(); client.GetStatusCode(err) != http.StatusPreconditionFailed {
			break
		}
	}
	return summary, err
}

// HasCurrentRules reports whether the gateway that answers has the ledger rules of this release. No other can begin a history with them.
func (o *Operator) HasCurrentRules(ctx context.Context, site string) bool {
	result, err := o.openSession(ctx, site).SendStep(&protocol.Transfer{Action: protocol.TransferDescribe})
	return err == nil && result.Voter != nil && result.Voter.Report.RuleVersion == charter.CurrentRuleVersion
}

// UpgradeSite begins a history of site with the converted log of an earlier release. It requires a fleet directory.
func (o *Operator) UpgradeSite(ctx context.Context, site string, options migration.UpgradeOptions) (*Imported, error) {
	counter, err := o.openCounter(site)
	if err != nil {
		return nil, err
	}
	health, err := o.api.GetSite(ctx, site)
	if err != nil {
		return nil, err
	}
	options.HasHadHistory = counter.IsMarkedStarted()
	session := o.openSession(ctx, site)
	defer session.Close()
	prepared, err := session.PrepareUpgrade(listVoterNames(health), options)
	if errors.Is(err, migration.ErrAlreadyUpgraded) {
		return nil, errors.Join(err, counter.MarkStarted())
	} else if err != nil {
		return nil, err
	}
	// The charter takes its bindings from the directory, which lacks those that were made without it, or by release 0.3.0 itself.
	if err := fleet.WriteBindings(o.directory, site, listBindings(prepared)); err != nil {
		return nil, fmt.Errorf("record the machine bindings in the fleet directory: %w", err)
	}
	imported, err := o.beginImported(ctx, session, prepared)
	if err == nil {
		err = counter.MarkStarted()
	}
	return imported, err
}

// listBindings has the unbound keys too if the export is complete, since a record of one is then outdated.
func listBindings(prepared *migration.Prepared) (bindings []roster.Binding) {
	for _, member := range prepared.Summary.Roster.Members {
		if identity.IsPlaceholderMachineID(member.PublicKey, member.MachineID) {
			member.MachineID = 0
		}
		if !member.IsRemoved && (member.MachineID != 0 || prepared.IsComplete) {
			bindings = append(bindings, roster.Binding{PublicKey: member.PublicKey, MachineID: member.MachineID})
		}
	}
	return bindings
}

// PlanRestore returns the charter that RestoreSite would send for the backup with summary. It changes nothing.
func (o *Operator) PlanRestore(ctx context.Context, site string, summary *export.Summary) (*client.Charter, error) {
	if summary.Header.Site != site {
		return nil, fmt.Errorf("the backup is of site %s, not of %s", summary.Header.Site, site)
	}
	// A dry run does not look for the import.
	planned, err := o.RecoverSite(ctx, site, client.RecoveryOptions{DryRun: true, Import: 1, MinHistory: int(migration.GetMinHistory(summary))})
	if err != nil {
		return nil, err
	}
	return planned, checkRestoredVoters(planned, &summary.Roster)
}

// checkRestoredVoters refuses planned if backup has removed each of its voters, which their older roster does not show.
func checkRestoredVoters(planned *client.Charter, backup *export.Roster) error {
	isRemoved := map[string]bool{}
	for _, member := range backup.Members {
		isRemoved[member.Name] = member.IsRemoved
	}
	if planned.RosterVersion >= backup.Version || slices.ContainsFunc(planned.Voters, func(name string) bool { return !isRemoved[name] }) {
		return nil
	}
	var gateways []string
	for _, member := range backup.Members {
		if !member.IsRemoved && identity.Role(member.Role) == identity.Gateway {
			gateways = append(gateways, member.Name)
		}
	}
	return fmt.Errorf("the backup has removed %s, so the restored site %s would have no voter; start one of its gateways instead: %s",
		strings.Join(planned.Voters, ", "), planned.Site, strings.Join(gateways, ", "))
}

// RestoreSite begins a history of site with a backup, on the voters of planned.
func (o *Operator) RestoreSite(ctx context.Context, planned *client.Charter, backup io.Reader) (*Imported, error) {
	session := o.openSession(ctx, planned.Site)
	defer session.Close()
	prepared, err := session.PrepareRestore(planned.Voters, backup)
	if err != nil {
		return nil, err
	}
	return o.beginImported(ctx, session, prepared)
}

func (o *Operator) beginImported(ctx context.Context, session *migration.Session, prepared *migration.Prepared) (*Imported, error) {
	session.Report("beginning the new history")
	options := client.RecoveryOptions{Import: session.ID, IsUpgrade: prepared.IsComplete, MinHistory: int(migration.GetMinHistory(prepared.Summary))}
	begun, err := o.RecoverSite(ctx, session.Site, options)
	if err != nil {
		return nil, err
	}
	return &Imported{Prepared: prepared, Charter: begun}, nil
}

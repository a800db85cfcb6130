package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
)

// UsesImport reports whether a charter has made the import with importID the replica's log, or an earlier one that it keeps.
func (r *Replica) UsesImport(importID uint64) bool {
	name := voterrecord.FormatImportName(importID)
	return slices.Contains(r.standing.record.ListLogs(), name) || slices.Contains(r.standing.stored.ListLogs(), name)
}

// HasState reports whether the replica has loaded the log that its charter names, and so retains its payloads.
func (r *Replica) HasState() bool { return !r.hasFailed() && r.state.Own != nil }

// installImportedAudit precedes the opening of the log that the record names. No job may be running.
func (r *Replica) installImportedAudit() error {
	logName := r.standing.record.LogName
	if logName == "" {
		return nil
	}
	movedCount, err := audit.InstallImported(r.config.FS, logName+voterrecord.LogSeparator)
	if movedCount > 0 {
		r.auditLog.Reload()
	}
	return err
}

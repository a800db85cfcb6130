package systemtest

import (
	"bytes"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/export"
)

// A history that has lost more enrollments than it skips can give a gateway the index of a device in the backup.
func TestRestoreIsRefusedByAVoterWhoseIndexTheBackupAssignsToAnotherMember(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
	gateways := f.listNodes("s00-gateway")
	var backup bytes.Buffer
	writer := export.NewWriter(&backup)
	for record, err := range export.ReadRecords(bytes.NewReader(f.writeBackup("s00"))) {
		requireNoError(t, err)
		if site, isSite := record.(*export.Site); isSite {
			site.Roster.Members[2].Name, site.Roster.Members[2].PublicKey = "scanner", [32]byte{1}
		}
		writer.WriteRecord(record)
	}
	requireNoError(t, writer.Finish())
	session := f.openMigration(gateways[0], "s00")
	if _, err := session.PrepareRestore(gateways, bytes.NewReader(backup.Bytes())); err == nil || !strings.Contains(err.Error(), gateways[2]+": the export assigns its index 2") {
		t.Errorf("the error is %v, expected a refusal by %s", err, gateways[2])
	}
	if _, err := f.openMigration(gateways[0], "s00").PrepareRestore(gateways[:2], &backup); err != nil {
		t.Errorf("without %s, the error is %v", gateways[2], err)
	}
}

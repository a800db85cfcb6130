package e2e

import (
	"fmt"
	"testing"
)

const (
	// convertCommandLine writes the export of gateway0 to converted.kwx.
	convertCommandLine = "kernwick-convert --data-directory machines/" + gateway0 + "/data --site rotterdam >converted.kwx"
	// restoreConvertedCommandLine only prints its plan unless --accept-data-loss follows.
	restoreConvertedCommandLine = "kernwick sites recover rotterdam --dir fleet --from converted.kwx"
)

// restoreConvertedFile starts gateway0 and gateway1 with this release, and restores converted.kwx on both.
func (u *upgradeTest) restoreConvertedFile(expectedTexts ...string) {
	u.Helper()
	u.startGateways(gateway0, gateway1)
	u.waitUntilPrinted(restoreConvertedCommandLine+" || true", "voters "+gateway0+", "+gateway1)
	u.runCommandLine(restoreConvertedCommandLine+" --accept-data-loss 2>&1", expectedTexts...)
}

func TestUpgradeByAConvertedFileContinuesTheLaterLogOfASurvivor(t *testing.T) {
	u := startReleasedSite(t)
	u.killNodes(gateway0)
	u.closeReleasedZone("second")
	u.killNodes(gateway1, gateway2)
	u.runCommandLine(convertCommandLine)
	u.restoreConvertedFile("continuing the log of "+gateway1, "began history 2")
	u.runCommandLine("kernwick zones list rotterdam", "first", "second")
}

// The names of the release's imports are random, so only their entries show which is the live one.
func TestUpgradeWithADamagedCharterConvertsTheLatestImport(t *testing.T) {
	u := startReleasedSite(t)
	for index, holder := range []string{"second", "third"} {
		u.waitUntilPrinted("kernwick-released sites", "3/3")
		u.runCommandLine("kernwick-released sites backup rotterdam --output backup.kwx")
		u.killNodes(siteGateways...)
		u.runCommandLine("rm -r machines/{" + gateway1 + "," + gateway2 + "}/data")
		u.startReleasedNodes(siteGateways...)
		const restore = "kernwick-released sites recover rotterdam --from backup.kwx"
		u.waitUntilPrinted(restore+" || true", "voters "+gateway0+", "+gateway1+", "+gateway2)
		u.runCommandLine(restore+" --accept-data-loss", fmt.Sprint("began history ", index+2))
		// Without gateway2, the closure needs the copy of gateway0.
		u.waitUntilPrinted("kernwick-released sites", "3/3")
		u.killNodes(gateway2)
		u.closeReleasedZone(holder)
		u.startReleasedNode(gateway2)
	}
	u.killNodes(siteGateways...)
	const prefix = "machines/" + gateway0 + "/data/ledger~rotterdam~"
	u.runCommandLine(`echo "imports: $(ls `+prefix+`import*~raft.snapshot | wc -l)."`, "imports: 2.")
	u.runCommandLine("echo damage >>" + prefix + "charter; rm -r machines/" + gateway1 + "/data; " + convertCommandLine)
	// The second conversion has the names of the imports in the opposite order.
	u.runCommandLine(`set -- ` + prefix + `import*~raft.snapshot; first=${1%~raft.snapshot}; ` +
		`for file in "$first"~*; do mv "$file" "` + prefix + `importffffffffffffffff${file#"$first"}"; done; ` +
		"mv converted.kwx first.kwx; " + convertCommandLine + "; cmp first.kwx converted.kwx")
	u.restoreConvertedFile("began history 4")
	u.runCommandLine("kernwick zones list rotterdam", "first", "second", "third")
}

func TestUpgradeByAConvertedFileKeepsTheAuditTruncation(t *testing.T) {
	u := startReleasedSite(t)
	u.killNodes(siteGateways...)
	// The release writes max_audit_size to this file once that has deleted events. A voter with a higher bound would ignore it.
	u.runCommandLine("printf 1099511627776 >machines/" + gateway0 + "/data/ledger~rotterdam~audit-truncated; " + convertCommandLine)
	u.runCommandLine("rm -r machines/*-gateway-*/data")
	u.restoreConvertedFile("began history 2")
	u.waitUntilPrinted("kernwick sites --json | jq -c '[.sites[0].audit.truncated]'", "[true]")
}

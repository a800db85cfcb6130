# Model review of the export, the upgrade and backups

The reviewing model wrote none of [that mechanism](../decisions/export-and-upgrade.md). It found no false receipt, false clearance or loss.

## What was examined

| Subject | Method | Result |
|---|---|---|
| Dropped state | The scalars, members, senders, messages, resolutions, feeds and zones of `a102d81a` and of the live ledger, against both exporters | What is dropped belongs to one start or one history, or postpones an expiry by seconds. Floors can end because no ticket outlives its history. |
| A forgotten field | `TestEveryStoredFieldIsClassifiedForTheExport`, `TestImportKeepsTheExportedFieldsOfScalarsAndMembers` | Only rosters and zones had a guard. A new field of the listed structs now fails a test until it is classified. |
| Motion during the hold | `TestUpgrade` polls released robots and the released C leaf, by the contract of their release | With all three releases none may move until the resume, and each may afterwards. That includes a robot whose `content_types` refuse the marker. |
| The last upgrade step | `TestUpgrade` binds, enrolls and backs up with the fleet directory of each release | It works. Bindings of the third release survive, for a robot that keeps running and for one that is upgraded. |
| Robots ahead of a backup | `TestRobotsThatAreAheadOfABackupGetEachLaterMessage`, with and without a surviving voter | Each gets the messages with reused sequences once, and none is confirmed for a robot that is off |
| A newer backup after an older one | `TestNewerBackupAfterAnOlderOneConfirmsNoMessageThatARobotLacks` | No false receipt |
| Bad files | Empty, truncated, extended, altered, compressed and missing files, on real processes | Each is refused with its cause, before a gateway gets a byte |

## Finds

- `sites backup --output -` wrote a file named `-` and succeeded, so a pipeline stored the report as its backup. It is now refused.
- Only the internals said that a released robot without zone state hands the marker to its application. The runbook now does.
- The runbook said that a restore keeps only removals and revocations. It keeps any newer roster that a gateway has.
- A voter that keeps its disk through a restore keeps its later audit events, and the others do not copy them. They are true, and every
  voter reports the loss, so this is documented and not changed.
- Two restores on empty gateways without the fleet directory use one history number twice. The robots halt the second, and `sites recover` continues it.
- From reading: an upgrade during an unfinished recovery of the third release keeps the closures of the holder `recovery`, but its hold has no wait.
  That matters only if an excluded voter still runs. The runbook says to finish the recovery first.

## Verdict on the changed checks

`TestRollingUpgrade` also started this release on a released robot's directory, and checked the versions in `members list`. The list omits
both, and `TestUpgrade` had neither. They are restored. Its `gateways add` and `gateways replace` with a released fleet directory are not.
The other replacements were judged by their descriptions and names, and by reading the golden comparison. None was found weaker.

## Undecidable rows

**K13.** The proof holds for a robot's own clock, and for a site in which no clock runs. It does not cover the four other expected failures,
in each of which some device's clock runs: a pause under 5 s, one running device against one stopped, the first answers if a leaf stopped
too, and the first answers of voters without leaves. They violate the stated assumption, but a design could detect them, at least above the
delay of a poll. All four still give a clear answer after an immobilization has ended. So a pause of over 5 s does not always end all positions.

**K9.** The proof holds for a lone robot. The relays need not lose any state: they are off while the robot confirms through a fallback gateway.
If a second robot used that gateway, it could carry a summary. The earlier objection, that a device has no message for it, is weaker now that
the handshake negotiates extensions. That would narrow the case, and leave the lone robot.

**LEDGER-2.** The proof holds for a commit while detached, and once the robot and both relays have lost a claim. A relay that crashes within
a second of a claim, and a link that closes just after a start, are decidable, and open. Only receipts are missing; none is wrong.

**record5-1.** No timeout can tell a dead sector from one that returns, so the node must continue without the record. That does not
prove that it must give the record up for good. A running relay keeps it and reads it again. A start does not, which the expected failure
shows. Keeping the segment and scanning it again is possible, and would matter only for a last copy.

## Changed checks

None was deleted or loosened.

# assumptions-03, user-22, disks-07: commands lost the files that they wrote or replaced

- **Found by:** a model review, and two model testers.
- **Symptom:** `sites backup` replaced a symbolic link instead of its target, and silently replaced another site's backup. A file from `artifacts get` was empty after a power cut.
- **Cause:** stat(2) follows a link, and rename(2) does not. Nothing looked at the file to be replaced. `artifacts get` did not sync.
- **Fix:** the backup resolves the link first, and refuses a file that is an export of another site. `artifacts get` syncs a regular file and its directory. No other command writes a file that a user names, except the lab's reports.
- **Tests:** `TestBackupFollowsALinkAndKeepsTheBackupOfAnotherSite`, `TestOutputIsSyncedWithItsDirectoryUnlessItIsADevice`.

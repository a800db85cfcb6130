# After a power cut, `members enroll` and `sites add` could not be repeated (disks-06, disks-08)

A model tester cut the power while these commands wrote a node's directory. Each repetition said that it already holds a node.

**Cause.** `members enroll` recognized its interruption only by `pending.key`, which `--public-key` does not write. `sites add` discarded empty credentials, but a nearly full ext4 leaves zeros.

**Fix.** A node's directory has the marker `pending.files` until its files are synced, and credentials without a key are discarded beside it. `sites add` also discards credentials of zeros.

**Cost.** Three more syncs for each enrollment.

**Tests.** `TestEnrollmentWithAPublicKeyCanBeRepeatedAfterAPowerCut`, `TestDiscardUnsentSiteDeletesCredentialsOfZeros`

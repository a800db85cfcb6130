# A recovery of long ago kept a new artifact from a site's devices

- **ID:** trollout-05.
- **Found by:** a model tester, on real processes.
- **Symptom:** A site had once been recovered. While it was cut off, a new artifact got an assignment and a rollout that was cancelled. All its devices then stayed `admission_lost`, without a version.
- **Cause:** A site cannot tell whether a lost history had an artifact, so it assumed that this one could have admitted any device.
- **Fix:** At the start of a rollout, the origin notes each site's history from its roster. A loss before that history hides no admission.
- **Cost:** None measured. An export omits the note, so after a new history of the origin the site withholds the version as before, until a resend.
- **Test:** `TestLossBeforeARolloutWithholdsNoVersion`

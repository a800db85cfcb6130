# t-b29-1: a `ledger_time` of the second release can pass for an estimate

- **Found by:** a model tester of the fix of [t-b28-2](t-b27-3-contradiction-never-ends.md). The second release has the same effect.
- **Symptom:** a source's only `as_of` since the upgrade was an odd `ledger_time` of the second release. An older report of that source without `as_of` then counted as fresh, and a zone was clear with a paused robot in it. With an even time, it held.
- **Cause:** this release marks an estimate by an odd value, and the second gave odd and even ones. An estimate does not make its source require `as_of`. The window ends with the source's first `ledger_time` of this release.
- **Test:** none of its own. The source behaves as one that has never sent `as_of`, which K12's expected failure shows.
- **Status:** open, as part of K12. No fix was tried. Fixes left to try: count an odd time from before the switch as exact for that requirement.

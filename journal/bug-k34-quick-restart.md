# A node that restarts within 3 s can grant more than its buffer (partly fixed)

This is known from reading. [The journal of credit](credit.md#restarts-not-closed) has the cause and the earlier measured attempts.

**Fix.** A start leaves room for one earlier run, but each start of a crash loop granted that room again. A node now starts no sooner than 3 s after its previous start,
which it reads from the modification time of its `owner` file. At most two runs then overlap. The simulator and the C leaf do not have this wait.

**Cost.** A node that ran for less than 3 s starts up to 3 s later, and so does one whose directory was just copied.

**What remains.**

- One restart within 3 s while the previous run had lent its spare shares. Waiting for 3 s after the previous *end* would close it, at 3 s for every quick restart and a periodic write. That was not built. The systemd unit waits that long.
- Restarts with an empty or unwritable directory. Such a start cannot tell the first run from one after any number of short runs, and relays do not know each other's grants.
  Only 3 s of silence after every such start is a bound, and that exceeded the limits of `catch-up.yaml`. `TestGrantsOfQuickRestartsFitTheBuffer` is an expected failure.

Tests: `TestSecondStartWaitsForTheGrantsBeforeTheFirst`, `TestStartDelayEndsWhenEarlierGrantsHaveLapsed`.

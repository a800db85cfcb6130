# A node that restarts within 3 s can grant more than its buffer (open)

This is known from reading. [The journal of credit](credit.md#restarts-not-closed) has the cause and the measured attempts; no new one was made.
The only bound for any number of restarts is 3 s of silence after each start, which exceeded the limits of `catch-up.yaml`. The systemd unit waits that long.

`TestGrantsOfQuickRestartsFitTheBuffer` is an expected failure.

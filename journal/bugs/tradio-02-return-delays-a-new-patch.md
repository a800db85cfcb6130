# Robots that return to an older patch delay a new one (tradio-02, open)

A model tester found this on real processes. 18 robots shared 60 Mbit/s, and 15 of them returned from a pause to a patch of 6 MiB.
A new patch of 1 MiB to the other three took 5.2 to 5.6 s instead of 1.1. Before the [patch budget](../decisions/patch-budget.md) it took 3.0 to 3.5 s, which was at or beyond the limit of P5 too.

## Cause

A returning link keeps the rank of its message's arrival, so it is due at once. The new patch first waits until it is due, and then takes equal turns. It thus needs up to twice its time in equal turns.

## Why it is open

No fix was tried. The same rank lets a robot finish its patches between the end of a throttle and their expiry ([throttled-patch](patches-on-a-full-radio.md)), so a fix has to keep both.
`TestReturnToAnOlderPatchAddsAtMostTwoSecondsToANewOne` is the expected failure.

# K19: a node of the first release crashed on 4 starved cores (not reproduced)

- **Found by:** [one benchmark run](../measurements/release-timings.md) of `77f2f04`. The journal has no stack trace, so the cause is unknown.
- **Attempt:** no node crashed in [two runs of that scenario and seed](k18-collapse-under-overload.md#what-remains) with later code.
- **No test** can show it without a trigger.

# K19: a node of the first release crashed on 4 starved cores (not reproduced)

- **Found by:** [one benchmark run](../measurements/release-timings.md) of `77f2f04`. The journal has no stack trace, so the cause is unknown.
- **Attempt:** no node crashed in [two runs of that scenario and seed](k18-collapse-under-overload.md#what-remains) with later code.
- **Second attempt:** none crashed in two runs of `peer-saturation.yaml` with seed 82 at `72af9b29`, with all 633 nodes on 4 cores of a shared machine. Deliveries took up to 37 and 30 s, so the overload was as intended.
  Every publish was accepted and delivered, and no log had a panic.
- **No test** can show it without a trigger.

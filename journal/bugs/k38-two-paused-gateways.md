# K38: healthy robots waited 2.4 s when two of six gateways paused (not reproduced)

- **Found by:** a run on real processes, on a machine at 70% CPU load. The cause is unknown, and no change was made for it.
- **Measured again** with `lab/sim/testdata/two-paused-gateways.yaml`, which has 40 robots and no patch. The longest healthy delay was 1.44 s in 40 simulated seeds, and 1.50 s in 5 runs on real processes and a busy machine.
- **Test:** `TestReturningRobotsAndTwoPausedGatewaysAddAtMostTwoSeconds` passes.

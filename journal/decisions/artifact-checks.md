# Checking artifacts in the lab

## Problem

Three promises need evidence that does not come from the ledger: no device is reported with a version that it lacks, none is offered one that its site has superseded, and all converge.
An application's log has no times, and a relay's offers are not recorded.

## Traffic

Versions alternate between all robots and half of them. A superseded version thus stays retained for the others, which is the only case in which a relay must withhold a message by itself.
Version numbers only rise, so the order in a log is a check too. Rollbacks, rollouts and changes of labels have only scripted tests.

## Evidence

| Promise | Option | Judgment |
|---|---|---|
| No false version | The version is in the application's log at the end | Kept, but it misses a report that was merely early |
| | Read the disk whenever the reported version changes | Chosen for the simulator. A real process's disk cannot be read while it runs. |
| No superseded offer | Compare the time of each offer with the site's commit | It needs a probe in the relay, and a lagging relay may offer the old version for a moment |
| | A device that was dead or cut off from before a version's first request, until 2 s after its site had the successor, must never get it | Chosen. It works on real processes too. A paused device does not count, since its socket can hold a whole version. |
| Convergence | 20 s without a fault of the device, its site and the origin | The client reads each site until it has converged, or the drain ends |

After a recovery only the false versions are checked, and convergence if two assignments followed it: a site then sends its version again, and may be ahead of its origin.

## Results

One random simulation in five has an artifact. The first 200 had no violation. Each rule finds one planted defect. That for false versions at first went unnoticed:
with deltas, the next version arrived between two reads. The scenario now fills some disks, which keeps a device on the old version.

**Not checked here:** that a restart withdraws a confirmation. The lab's application keeps its log through a wipe, so it never lacks a version that it once had. The system tests of artifacts cover that.

# One scanner's suspend ended every position of its site (tclears-01)

- **Found by:** a model tester of the [long lead](k13-j69-clock-remainders.md#two-further-rules), on real processes.
- **Symptom:** the C leaf, as one of seven devices, was stopped for 1.2, 2.2 or 4 s, and a preloaded `clock_gettime` added 0.95 or 0.99 s. Each of the three runs ended with `positions_stale`. 0.4.0 did not, nor did a run without the error.
- **Cause:** a device may count a suspend by a real-time clock with a resolution of 1 s, and any one device with a lead of 0.7 s declared a gap.
- **Fix:** a device that was silent for over 1 s of ledger time needs a lead of 1.1 s. A pause of the voters does not advance ledger time, so it keeps the lower threshold.
  48 simulated pauses of 1 to 2.5 s, with two running devices and with packets kept or lost, had the same results before and after.
- **Test:** `TestSuspendErrorOfOneDeviceIsNoLongLead`.
- **What remains** is part of J69, and only stops: a suspend of under 0.4 s that is counted as 1 s, and a suspend of half of the sampled robots, as of one in a site with two. Both follow from the rules, and were not run.
  A higher threshold for robots would miss a short pause of the voters.

# Rollouts

**Problem.** The only brake on a bad map was to expire its message, which cannot be undone. An operator asked for waves, a soak, a failure budget,
a night window, and for all of it to outlive the terminal. The options below were compared by reasoning, and only the chosen ones were built.

[A later decision](rollout-evidence.md) has replaced the soak, the completion and the behaviour after a loss of history.

A rollout is an assignment of an [artifact](artifacts.md) with a *stage*: its waves, how many have started, and whether it is open. The origin changes the stage
as it changes any plan, so the copying, the revisions and the behaviour after a loss of history are those of artifacts.

## Who gets the version

| Option | Result |
|---|---|
| Each wave widens the selector | No further state. But a robot that is off during its wave installs the map when it returns: at noon, or after the rollout has failed. |
| The origin names the devices | It needs every site's connections, and a site without the WAN misses its window. |
| **Each site admits its connected members** | Chosen. The site's ledger keeps one set for each rollout, and the assignment counts only for that set. |

The leader proposes each admission, because connections and time zone files differ between voters. A pause, a failure and a cancellation only close the stage.
A rollback removes the assignment, so members fall back to the earlier one, which never went away and whose bytes every site still has.

At its completion a rollout becomes an ordinary assignment. A robot that was off throughout then gets the version whenever it returns, also outside the window.
Keeping the window for ever would give a newly enrolled robot the old map until the night.
A [model review](../reviews/artifacts-and-rollouts.md) found that the completion and a retry also escaped the window for other robots, and has the rules that now prevent it.

## When the next wave starts

The origin polls each site twice a second while a rollout is running. A wave has three steps, each of which is a command that holds only for the revision that it was decided on.

1. The soak begins once `threshold` of the wave's connected devices have answered, and at least one has. A canary that is off has tested nothing.
2. The soak is measured in ledger time, which never runs early and does not count a power cut.
3. The next wave starts on reports that were **requested after the end of the soak**, from every site with a member in a started wave.

An age limit on reports is not enough for step 3. A site that is cut off 1.5 s before the end of the soak, and then has a failure, still has a young report
without one (`TestSilentSiteKeepsTheNextWaveFromStarting`).

A silent site stops the rollout. Counting its devices as offline would let a timeout start a wave while the budget is exceeded. The way out is to cancel, and to
start again without that site. A site whose members are all in later waves is not awaited, so a canary does not wait for 60 transfers.

The budget is a share of the devices in the started waves, rounded down, so one failure among ten canaries exceeds 2%. It counts only reports about the present
revision, since older ones may precede a retry.

## After a loss of history

A restored origin may lack a rollback. If it continued, its next wave would be a revision of a later history, and would replace that rollback in every site. So it
pauses the rollout, and does so without a new revision.

## Not built

- A stream of events. The command polls four times a second.
- A timeout for one device. `threshold` lets a wave pass a few that are stuck.
- A limit on the concurrent transfers of a wave. Relays already pace `bulk` traffic.
- A robot that the new version crashes is offline, not failed. Only its application can tell the two apart.

# Model review of member reports, backups, events and the Python client

A model used each from the manual, on three gateways and two robots as real processes, and then read the Python client. It did not try the dashboards or a large fleet.

## What held

| Subject | Trial | Result |
|---|---|---|
| `members show` | A connected robot, a paused one, a gateway, unknown names | Each report matched the member's state |
| Events | `--follow` across paused gateways and a killed leader, then from its last cursor across a kill of all gateways | 555 events, byte for byte those of a later read through each gateway |
| Cursors | One beyond the end, an invented one, and one that a restore had lost | A `gap` each time |
| Restore | A truncated file, a foreign file, a site with a quorum; then the drill at other addresses | The three were refused. The gateways' part of the drill worked as written. |
| Python | A door, a sender and a feed, with and without TLS; gateways paused in turn, all paused, and the leader killed | The door stayed clear through each single fault, locked within 1 s when all were paused, and locked when its closure was replaced. The sender's sequences had no gap or repetition. |

## Fixed in the Python client

`testdata/interleavings.py` has a test of each, which failed before.

- A copy that was still connecting at the deadline made the outcome unknown. With only a closed port, 60 of 800 concurrent closes ended so, and the test of a refused connection could fail under load.
  Such a copy is now never sent, and 0 of 800 do.
- A refused connection after a 429 replaced it as the call's error, which the test of an overload could also meet under load.
- An event that showed that the door's clock had stood still was discarded, but the previous one stayed valid for up to 1 s. Now that ends it. The Go client's decoder also discards such an event, and was not changed.

On a saturated machine, the Go client's case `rejection` once ended as unknown, 2.05 s after its start. That fits a connection to the supposedly closed port: a process that is being forked
inherits the listener with which `testlock.ReserveAddress` probes it. This cause is inferred, and was not reproduced. The tests now use a socket that is bound and never listens.
The fault tests that expect an unknown outcome still need their exchanges on loopback to finish within 3 s.

## Fixed after the review

- **stored-relays.** After the drill, neither robot connected although `relays` named a new gateway: `openLeafRole` replaces the configured list with the stored one. The drill's test misses it, because its robot first starts after the restore.
  Both connected once `data/directory-*.log` was deleted, and the site then resumed and cleared a zone. Merging both lists would admit a removed relay again. A leaf now stores the configured list beside the learned one, as a relay does for its fallbacks, and drops the latter after an edit.
  It keeps learned fallbacks if the edit has none, because they may be the only evidence of a second site. A list of an earlier release does not show an edit, so it is stored again with the configuration of that start.
- **dot-names.** The Go client, and thus each command, now rejects such a path before it sends anything, as the Python client does. Four of its tests closed zones with empty names, and now use real ones with the same assertions.
- **Advice on a cold start** was logged after any 3 s without a leader. A voter that has seen a leader since its start now reports only that it has lost it.

## Changed checks

| Check | Verdict |
|---|---|
| `TestEveryVoterDerivesTheSameAuditEvents` | As strict: it compares the exact list, with two more events |
| The specification check | As strict for required parameters. It removes only the `id:` line, and still checks that event's data. |
| The robot's size, from 5.5 to 5.75 MB | Weaker, and [recorded as a miss](../decisions/device-build.md) |
| The words of `docs/concepts`, from 4,000 to 4,800 | Weaker. The new page on artifacts has 823 of 4,785, so the other pages still meet the old budget. |

## The dashboards

A model later used the dashboard in Chromium at 1,280 and 390 px, with 375 robots and three small sites, paused and parked robots, and a running, a complete and a reverted rollout. No page scrolled sideways.

| Finding | Change |
|---|---|
| The search field kept its text, so the next name was appended to it | It is cleared |
| On a desktop, a device's page opened below the zones, with its pending messages off the screen | It comes first, at full width |
| On a phone, 14 open zones pushed the sites' problems 1,100 px down | Open zones share rows |
| An artifact counted its pending devices, with no way to their names | It names the command |

Grafana was not available. The keys and value ranges of `packaging/grafana.json` were compared, by reading, with `kinds/dashboard/dashboard_kind.cue` at commit `00139e84` of Grafana, whose default `schemaVersion` is 36, against the file's 39.
No key contradicts it. The file omits keys that Grafana is expected to default, such as a variable's `hide`, and that schema does not cover panel options or queries.

## The time of each command

`e2e/time-operations` on a shared machine found two slow commands.

- **A restore** sent each 256 KiB step to one voter after the other. Sending it to all at once cut the import of 60 MiB on three voters from 8.9 and 8.2 s to 4.8 and 4.4 s, in alternating runs. The command's other 9 s did not change.
- **`rotate`, `retire` and `delegate --all`** took 15 to 21 s for 60 sites and under 0.4 s for 10. [The probable cause](../decisions/identity.md#measurements) is quadratic in the sites, whose 62 gateways shared that machine. They are rare, and were not changed.

# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code
of its time, and the [manual](../README.md#documentation) describes the present one. Every review here is a model review.

## Bugs

Each bug has a file `bugs/ID-*.md`: its finder, how it showed, its cause, the fix with its cost and failed attempts, and its test.
An ID such as `K3` marks a bug that the second release already knew. Any other names the area in which a model tester found it.
Bugs with one cause share a file, so search that directory for an ID that [the index](bugs/README.md) lacks. The [manual](../docs/known-issues.md) lists the open ones.

## No guess decides an answer

These replace the mechanisms that the entries marked *superseded* describe.

- [One rule set, and a relay protocol version](decisions/one-rule-set.md)
- [Upgrades and backups through one export](decisions/export-and-upgrade.md)
- [A rule version, and the upgrade from 0.4.0](decisions/rule-version.md)
- [One gate for a leader's long reads](decisions/read-gate.md)
- [A history has an identity](decisions/charter.md)
- [Serving, held and halted](decisions/phases.md)
- [Tickets order calls](decisions/tickets.md)
- [A position is the union of concurrent reports](decisions/position-register.md)
- [A key is a lock](decisions/key-lock.md)
- [`applied` is stated, never inferred](decisions/stated-cursors.md)
- [Only an ended permit excuses a robot](decisions/ended-permits.md)
- [One identity and one outcome for each call](decisions/call-identity.md)
- [Rollouts advance on evidence, and are undone exactly](decisions/rollout-evidence.md)
- [Trust only moves forward](decisions/forward-trust.md)
- [The first roster of a history](decisions/first-roster.md)
- [A cursor names its membership](decisions/cursor-membership.md)
- [A skip speaks only of its own entry](decisions/skips-and-positions.md)
- Model reviews of [histories](reviews/histories.md), [the key lock](reviews/key-lock.md), [tickets](reviews/tickets.md), [cursors](reviews/cursors.md), and [exports and upgrades](reviews/export-and-upgrade.md)
- [Random simulations of these mechanisms](measurements/history-simulations.md), and [their independent promise check](reviews/history-promise-check.md)
- [A model review of their changed checks](reviews/changed-checks-of-histories.md)
- [Two planted defects that need a rolled-back disk](decisions/history-mutants.md)

## Zones and clearance

- [The door waits only for robots that could still enter](decisions/permits.md)
- [Checking a clear zone without a receipt](decisions/door-model.md)
- [The speed of zone state](decisions/zone-state-speed.md)
- [The stages of a clearance](decisions/door-latency.md)
- [The clock proof of a door's wait](decisions/clock-proof-of-a-wait.md)
- [Zones as ledger state](decisions/zones.md)
- [Artifacts](decisions/artifacts.md)
- [Rollouts](decisions/rollouts.md)
- [A model review of the promises about zones](reviews/zone-check.md)
- [Positions that lapse by source, and delayed requests](decisions/position-sources.md) (*superseded*)
- [Two machines with one identity](decisions/duplicate-identities.md) (*superseded*)
- [Site settings, and changing the state machine during a rolling upgrade](decisions/site-settings.md) (*superseded*)
- [Clocks that stop](decisions/stopped-clocks.md)
- [Deadlines in the bridge and the examples](decisions/example-deadlines.md)

## Ledger

- [Splitting the ledger into packages](decisions/ledger-packages.md)
- [A limit of 6,000 lines for a package](decisions/package-limit.md)
- [Admission by the queueing delay](decisions/admission-by-queueing-delay.md)
- [Admission by the unconfirmed backlog](decisions/admission-window.md) (its minimum rate and its response to late closures are *superseded*)
- [Demoting a voter that is down](decisions/voter-demotion.md)
- [The site ledger](decisions/ledger.md)
- [Raft when every start may be from an old disk](decisions/consensus.md)
- [The cost of a commit round](decisions/ledger-rounds.md)
- [When a voter counts as redundancy](decisions/voter-redundancy.md)
- [One epoch for each leader's messages](decisions/message-epochs.md)
- [A publish that does not wait for a cut-off site](decisions/unresolved-sites.md)
- [Skipping a slow site, which was withdrawn](decisions/slow-sites.md)
- [Ordered publishes that overlap](decisions/ordered-publishes.md)
- [A throttled gateway delayed healthy devices by more than 2 s](decisions/throttled-leader.md)
- [The audit log and the dashboard's freshness](decisions/audit.md)
- [Copying the audit log between voters](decisions/audit-copy.md)
- [The event stream of a site](decisions/event-stream.md)
- [Admission under overload](decisions/admission.md) (*superseded*)
- [History on disk](decisions/history-on-disk.md)
- [Long retention](decisions/long-retention.md)
- [Splitting `Group` and `Link` into parts](decisions/group-and-link-parts.md)
- [Overshoot of admission, and the backlog of an outage](decisions/overload-recovery.md) (its rate limiters are *superseded*)
- [Why a remote closure takes two WAN round trips](decisions/remote-closures.md)
- [A table of operations, and the parts of the ledger's state](decisions/ledger-parts.md) (*superseded*)
- [One committed switch for fixes that change the state machine](decisions/revised-rules.md) (*superseded*)

## Relays and links

- [Patches under Wi-Fi power save](decisions/power-save.md)
- [Dissemination](decisions/dissemination.md)
- [Sites forward large payloads](decisions/forwarding.md)
- [Deltas of large payloads](decisions/deltas.md)
- [Receipts by gossip, and epidemic push](decisions/gossip.md)
- [Receipts](decisions/receipts.md)
- [Transport: our own protocol over UDP](decisions/transport.md)
- [Credit: windows on packets, leased from one budget](decisions/credit.md)
- [A failed relay's window: a flight limit](decisions/flight-limit.md)
- [Robots keep moving through outages and restarts](decisions/radio-outages.md)
- [Devices that were seconds late after a relay failure](decisions/leaf-failover.md)
- [Handshake overload](decisions/handshake-overload.md)
- [An overload that outlived its load](decisions/receive-overload.md)
- [Failovers and reconnections in an overload](decisions/overload-backoff.md)
- [A restarted relay fetched its backlog six times](decisions/relay-restart.md)
- [Bursts and polls](decisions/bursts.md)
- [Bulk data beside closures](decisions/bulk-pacing.md)
- [One patch budget for each relay](decisions/patch-budget.md)
- [Closures that require every device](decisions/wide-closures.md)
- [Catching up after an absence](decisions/catch-up.md)
- [Many senders](decisions/many-senders.md)
- [One deadline scheduler for offers](decisions/deadlines.md)
- [A backlog beside patches](decisions/backlog-priority.md)
- [Failover within 600 ms](decisions/failover-health.md)
- [A relay that detects its own congestion](decisions/local-congestion.md)
- [A backlog of 3,000 messages](decisions/long-backlog.md)
- [Offer batches, and the margin of two saturated sites](decisions/offer-batches.md)
- [Holds that follow measured lateness](decisions/measured-hold.md)
- [The causes of late deliveries in random runs](decisions/outages.md)
- [A priority mark for safety datagrams](decisions/priority-mark.md)

## Storage

- [Only the node shortens a cursor](decisions/cursor-summaries.md)
- [Storage: the log, payloads and the inbox](decisions/storage.md)
- [Trusting a data directory](decisions/data-directory.md)
- [A reserve on each disk](decisions/disk-reserve.md), and [its model review](reviews/disks-0.5.0.md)
- [Gaps in the cursor](decisions/cursor-gaps.md) (*superseded*)
- [Flash writes of `kernwick receive`](decisions/file-batches.md)

## Interfaces

- [Proxies between a client and its gateways](decisions/proxies.md)
- [An application's result](decisions/results.md)
- [Who gets a resend](decisions/resend.md)
- [Reports that said more than the ledger knew](decisions/reported-state.md)
- [An entry that MQTT cannot take blocks only its sender](decisions/bridge-lanes.md)
- [Which process runs a node](decisions/node-handover.md)
- [The HTTP API and its client](decisions/http-api.md)
- [The Python client](decisions/python-client.md)
- [What the client may believe](decisions/client-answers.md)
- [Devices that do not run the Go API](decisions/integration.md)
- [Class settings, member names and the zone API](decisions/operator-interfaces.md)
- [Changing a running fleet](decisions/fleet-changes.md)
- [Identity without the root key](decisions/identity.md)
- [The cost of each interface](measurements/interfaces.md)
- [Timing every path that users call](measurements/user-paths.md)
- [A device build with only the device](decisions/device-build.md)
- [Imports, transfers, resends and versions](decisions/fleet-operations.md)

## Performance

- [Where the time of a closure goes in the whole fleet](measurements/where-the-time-goes.md)
- [Where the time goes in two saturated sites](measurements/saturation.md)
- [The full load on several machines](measurements/full-load.md)
- [The whole fleet, site by site](measurements/fleet-by-site.md)
- [A closure's stages, and the stalls on its path](decisions/closure-stages.md)
- [Parity for closures, and patches out of their way](decisions/closure-parity.md)
- [Redundancy only for what a door waits for](decisions/awaited-redundancy.md)
- [A full radio is no slow path](decisions/shared-queue.md)
- [A device's turn, and idle senders](decisions/device-turns.md)
- [Shared wake-ups: longer bursts and fewer rounds](decisions/shared-wake-ups.md)
- [The gateways' CPU time, and a closure's last 7 ms](decisions/gateway-cpu.md)
- [The baseline, and the final timing](measurements/baseline.md)
- [Comparing with NATS JetStream and Mosquitto](measurements/peers.md)
- [The runtime: what a wake-up costs](measurements/runtime.md)
- [Wake-ups, syncs and the gateway's loop](decisions/wake-ups.md)
- [CPU time per delivery](decisions/leaf-cpu.md)
- [A site of 1,500 processes on 8 cores](measurements/crowded-machines.md)
- [Runs on many machines, and the simulator at 100,000 nodes](measurements/scale.md)
- [Timings of the first release and of its successor](measurements/release-timings.md)
- [Timings of 0.4.0, against 0.3.0, the first version and the brokers](measurements/release-0.4.0.md)
- [The closure tail, cause by cause](decisions/closure-tail.md)
- [The cost of each event](decisions/event-cost.md)
- [Fewer events between gateways](decisions/gateway-events.md)
- [Brokers on lossy links](measurements/peers-lossy.md)
- [One site on several machines](measurements/several-machines.md)
- [What the fixes of 0.5.0 cost](measurements/fixes-0.5.0.md)
- [Timings of 0.5.0, and its speed targets as met or missed](measurements/speed-0.5.0.md)

## Checks and reviews

- [One member at a glance](decisions/member-report.md)
- [Checking artifacts in the lab](decisions/artifact-checks.md)
- [One black-box checker](decisions/one-checker.md)
- [Test tiers, and tests that depended on load](decisions/test-tiers.md)
- [Model review of suspensions, lookahead and parking](reviews/permits.md)
- [Model review of demotions, held registrations, the clock challenge and site witnesses](reviews/demotion-and-clocks.md)
- [Model review of state deltas, cursor summaries and the merged checker](reviews/deltas-and-cursors.md)
- [Model review of artifacts, results, rollouts and deltas](reviews/artifacts-and-rollouts.md), and [of the rollouts of 0.5.0](reviews/rollouts-0.5.0.md)
- [Model review of joining, renewal and root rotation](reviews/identity.md)
- [Model review of five changes for speed](reviews/speed-mechanisms.md)
- [From the README to the code](reviews/readme-to-code.md)
- [The checker, the load driver and the simulator](decisions/checker.md)
- [The lab's link and disk emulator](decisions/emulator.md)
- [Scripted system tests and planted defects](decisions/system-tests.md)
- [Wrong answers that the simulator could not find](decisions/simulated-wrong-answers.md)
- [Model review of the changed checks](reviews/changed-checks.md), and [of those of 0.4.0](reviews/release-changed-checks.md)
- [The independent promise check](reviews/promise-check.md), and [that of the release](reviews/release-promise-check.md)
- [Model review of the clock rules and of released relays](reviews/clocks-and-released-relays-0.5.0.md)
- [A promise check on several machines](reviews/fault-check.md)
- [The soak's three misses](measurements/soak.md)
- [The sum of six changes to the closure's path](measurements/combined-closure-path.md)
- [Wrong answers, memory and failover delays](decisions/hardening.md)
- [Assumptions about dependencies](reviews/assumptions.md)
- [Model review of long retention, parity and shared commits](reviews/retention-and-parity.md)
- [The 38 wrong answers of 0.3.0](reviews/wrong-answers.md)
- [Review of the message path](reviews/message-path.md)
- [Model review of member reports, backups, events and the Python client](reviews/operations-interfaces.md)
- [Review of own positions, clear periods and duplicates](reviews/door-mechanisms.md)
- [Upgrades, golden files and installation of 0.4.0](reviews/release-installation.md)
- [Known weaknesses: which are faults](reviews/release-check.md)
- [The 2 s of P5 as a checker rule](decisions/delay-rule.md)
- [Do the tests of the first release's wrong answers fail there?](reviews/released-cases.md)
- [Model review of names, resends, approvals and relay lists](reviews/names-and-resends.md)
- [Do the earlier finds stay fixed in 0.4.0?](reviews/release-earlier-finds.md)
- [Model review of permits, leases and clearance](reviews/door-0.5.0.md)
- [Model review of recoveries, restores and the upgrade from 0.4.0](reviews/recovery-0.5.0.md)
- [Model review of revocations, retirements, restores and token scopes](reviews/trust-0.5.0.md)
- [Model review of calls, transfers and removals](reviews/calls-0.5.0.md)
- [Model review of commits, cursors and memberships in 0.5.0](reviews/applications-0.5.0.md)
- [Model review of device notices, long reads and the CI phases in 0.5.0](reviews/cursors-and-reads-0.5.0.md)
- [Model review of the dashboard, `init`, the packages and the robot's size](reviews/small-fixes-0.5.0.md)
- [Model review of the testers' last fixes in 0.5.0](reviews/testers-fixes-0.5.0.md)
- [Model review of slow sites, batches on a first link and the report by site](reviews/slow-sites-0.5.0.md)
- [Model review of admission and failovers in an overload in 0.5.0](reviews/overload-0.5.0.md)
- [Model review of the patch budget, the holds and the streams' timers in 0.5.0](reviews/radio-and-holds-0.5.0.md)

# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code
of its time, and the [manual](../README.md#documentation) describes the present one. Every review here is a model review.

## Bugs

Each bug has a file `bug-ID-*.md`: its finder, how it showed, its cause, the fix with its cost and failed attempts, and its test.
An ID such as `K3` marks a bug that the second release already knew. Any other names the area in which a model tester found it.
Bugs with one cause share a file, so search this directory for an ID that has none. The [manual](../docs/known-issues.md) lists the open ones.

## No guess decides an answer

These replace the mechanisms that the entries marked *superseded* describe.

- [One rule set, and a relay protocol version](one-rule-set.md)
- [Upgrades and backups through one export](export-and-upgrade.md)
- [A history has an identity](charter.md)
- [Serving, held and halted](phases.md)
- [Tickets order calls](tickets.md)
- [A position is the union of concurrent reports](position-register.md)
- [A key is a lock](key-lock.md)
- [`applied` is stated, never inferred](stated-cursors.md)
- Model reviews of [histories](review-histories.md), [the key lock](review-key-lock.md), [tickets](review-tickets.md), [cursors](review-cursors.md), and [exports and upgrades](review-export-and-upgrade.md)
- [Random simulations of these mechanisms](history-simulations.md), and [their independent promise check](history-promise-check.md)
- [A model review of their changed checks](review-changed-checks.md)
- [Two planted defects that need a rolled-back disk](history-mutants.md)

## Zones and clearance

- [Zones as ledger state](zones.md)
- [A model review of the promises about zones](zone-check.md)
- [Positions that lapse by source, and delayed requests](position-sources.md) (*superseded*)
- [Two machines with one identity](duplicate-identities.md) (*superseded*)
- [Site settings, and changing the state machine during a rolling upgrade](site-settings.md) (*superseded*)
- [Clocks that stop](stopped-clocks.md)
- [Deadlines in the bridge and the examples](example-deadlines.md)

## Ledger

- [The site ledger](ledger.md)
- [Raft when every start may be from an old disk](consensus.md)
- [The cost of a commit round](ledger-rounds.md)
- [When a voter counts as redundancy](voter-redundancy.md)
- [One epoch for each leader's messages](message-epochs.md)
- [A publish that does not wait for a cut-off site](unresolved-sites.md)
- [Ordered publishes that overlap](ordered-publishes.md)
- [A throttled gateway delayed healthy devices by more than 2 s](throttled-leader.md)
- [The audit log and the dashboard's freshness](audit.md)
- [Copying the audit log between voters](audit-copy.md)
- [Admission under overload](admission.md)
- [History on disk](history-on-disk.md)
- [Splitting `Group` and `Link` into parts](group-and-link-parts.md)
- [Overshoot of admission, and the backlog of an outage](overload-recovery.md)
- [Why a remote closure takes two WAN round trips](remote-closures.md)
- [A table of operations, and the parts of the ledger's state](ledger-parts.md)

## Relays and links

- [Patches under Wi-Fi power save](power-save.md)
- [Dissemination](dissemination.md)
- [Receipts by gossip, and epidemic push](gossip.md)
- [Receipts](receipts.md)
- [Transport: our own protocol over UDP](transport.md)
- [Credit: windows on packets, leased from one budget](credit.md)
- [Devices that were seconds late after a relay failure](leaf-failover.md)
- [Handshake overload](handshake-overload.md)
- [An overload that outlived its load](receive-overload.md)
- [A restarted relay fetched its backlog six times](relay-restart.md)
- [Bursts and polls](bursts.md)
- [Bulk data beside closures](bulk-pacing.md)
- [Closures that require every device](wide-closures.md)
- [Catching up after an absence](catch-up.md)
- [Many senders](many-senders.md)
- [One deadline scheduler for offers](deadlines.md)
- [A backlog beside patches](backlog-priority.md)
- [Failover within 600 ms](failover-health.md)
- [A relay that detects its own congestion](local-congestion.md)
- [A backlog of 3,000 messages](long-backlog.md)
- [The causes of late deliveries in random runs](outages.md)
- [A priority mark for safety datagrams](priority-mark.md)

## Storage

- [Storage: the log, payloads and the inbox](storage.md)
- [Trusting a data directory](data-directory.md)
- [Gaps in the cursor](cursor-gaps.md) (*superseded*)
- [Flash writes of `kernwick receive`](file-batches.md)

## Interfaces

- [Proxies between a client and its gateways](proxies.md)
- [Who gets a resend](resend.md)
- [Reports that said more than the ledger knew](reported-state.md)
- [An entry that MQTT cannot take blocks only its sender](bridge-lanes.md)
- [Which process runs a node](node-handover.md)
- [The HTTP API and its client](http-api.md)
- [What the client may believe](client-answers.md)
- [Devices that do not run the Go API](integration.md)
- [Class settings, member names and the zone API](operator-interfaces.md)
- [Changing a running fleet](fleet-changes.md)
- [The cost of each interface](interfaces.md)
- [Timing every path that users call](user-paths.md)
- [A device build with only the device](device-build.md)
- [Imports, transfers, resends and versions](fleet-operations.md)

## Performance

- [The baseline, and the final timing](baseline.md)
- [Comparing with NATS JetStream and Mosquitto](peers.md)
- [The runtime: what a wake-up costs](runtime.md)
- [Wake-ups, syncs and the gateway's loop](wake-ups.md)
- [CPU time per delivery](leaf-cpu.md)
- [A site of 1,500 processes on 8 cores](crowded-machines.md)
- [Runs on many machines, and the simulator at 100,000 nodes](scale.md)
- [Timings of the first release and of its successor](release-timings.md)
- [The closure tail, cause by cause](closure-tail.md)
- [The cost of each event](event-cost.md)
- [Fewer events between gateways](gateway-events.md)
- [Brokers on lossy links](peers-lossy.md)
- [One site on several machines](several-machines.md)

## Checks and reviews

- [The checker, the load driver and the simulator](checker.md)
- [The lab's link and disk emulator](emulator.md)
- [Scripted system tests and planted defects](system-tests.md)
- [Wrong answers that the simulator could not find](simulated-wrong-answers.md)
- [Model review of the changed checks](changed-checks.md)
- [The independent promise check](promise-check.md)
- [A promise check on several machines](fault-check.md)
- [The soak's three misses](soak.md)
- [Wrong answers, memory and failover delays](hardening.md)
- [Assumptions about dependencies](assumptions.md)
- [Review of the message path](review.md)
- [Known weaknesses: which are faults](release-check.md)
- [The 2 s of P5 as a checker rule](delay-rule.md)
- [Do the tests of the first release's wrong answers fail there?](released-cases.md)

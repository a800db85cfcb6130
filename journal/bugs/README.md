# Bugs

Each entry by its file, whose name starts with the ID or the area. [Known issues](../../docs/known-issues.md) lists the open ones.

- [admin-1-export-hides-loss](admin-1-export-hides-loss.md): A filtered export hid lost history
- [admin-3-limits-of-removed-gateway](admin-3-limits-of-removed-gateway.md): New gateways got the limits of a removed one
- [admin-4-enrollment-on-full-disk](admin-4-enrollment-on-full-disk.md): An enrollment on a full disk could not be repeated
- [admin-5-renew-qualified-name](admin-5-renew-qualified-name.md): `members renew SITE/NAME` denied the member
- [admin-6-withdrawn-enrollment](admin-6-withdrawn-enrollment.md): A withdrawn enrollment had no name in the audit log
- [admin-7-blocked-site-looks-healthy](admin-7-blocked-site-looks-healthy.md): A site whose zones could not be clear looked healthy
- [admin-8-export-credits-successor](admin-8-export-credits-successor.md): An export without a quorum credited a receipt to a robot that never ran
- [admin-9-first-release-voter-change](admin-9-first-release-voter-change.md): A voter change of the first release left a ledger down after a restart
- [admin-10-cold-start-needs-removed-voter](admin-10-cold-start-needs-removed-voter.md): A cold start waited for a removed voter
- [audit-unreadable-source](audit-unreadable-source.md): A voter that could not read its audit files counted as having none
- [batch2-1-repeated-immobilization](batch2-1-repeated-immobilization.md): The client repeated an immobilization that a move had contradicted
- [batch2-2-time-reading-renewed-positions](batch2-2-time-reading-renewed-positions.md): Reading the ledger's time renewed lapsed positions
- [batch2-4-slow-feed](batch2-4-slow-feed.md): The positions of a feed with a high latency lapsed
- [batch2-5-optional-target-failed-message](batch2-5-optional-target-failed-message.md): A further optional target failed a message
- [batch4-8-lossy-followers](batch4-8-lossy-followers.md): Two lossy followers made a healthy leader resign
- [batch5-1-unproven-claims-were-lost](batch5-1-unproven-claims-were-lost.md): A relay dropped the claims of an unproven start
- [batch5-3-node-ends-cursor-wait](batch5-3-node-ends-cursor-wait.md): `kernwick node` did not wait for a wiped device's cursor
- [batch7-5-mqtt-recovered-tail](batch7-5-mqtt-recovered-tail.md): An MQTT consumer skipped a recovered message, which became applied
- [batch8-3-damaged-checkpoint](batch8-3-damaged-checkpoint.md): A damaged checkpoint voided every later commit
- [batch9-4-stall-before-failover](batch9-4-stall-before-failover.md): a Publisher was 5 s late after a stall and a failover
- [batch10-3-receipts-wait-for-earlier-releases](batch10-3-receipts-wait-for-earlier-releases.md): One failed disk during an upgrade kept healthy robots pending
- [batch10-4-first-release-nonces](batch10-4-first-release-nonces.md): A call was executed twice during an upgrade from the first release
- [batch10-5-changed-nonces](batch10-5-changed-nonces.md): A call was executed twice during an upgrade
- [batch10-6-stale-summary-copy](batch10-6-stale-summary-copy.md): A copy of a summary kept a robot unready for expired messages
- [batch11-1-refused-machine-refuses](batch11-1-refused-machine-refuses.md): a refused machine still refused messages for the robot
- [batch12-1-cursor-wait-outlasts-retention](batch12-1-cursor-wait-outlasts-retention.md): A message expired while a crashed node waited for a cursor
- [batch12-2-subscription-on-full-disk](batch12-2-subscription-on-full-disk.md): A closure that was handled on a full disk was withdrawn
- [batch12-3-mqtt-recovered-gap](batch12-3-mqtt-recovered-gap.md): An MQTT consumer got no notice for a recovered message that had expired
- [batch13-1-probe-omits-fallbacks](batch13-1-probe-omits-fallbacks.md): robots never reach a current fallback gateway
- [batch13-2-no-probe-after-restart](batch13-2-no-probe-after-restart.md): a restarted robot stays on cut-off relays for 5 s
- [batch14-1-failed-probe](batch14-1-failed-probe.md): a probe that failed with a timeout counted as a working disk
- [batch15-1-confirmation-unbinds-key](batch15-1-confirmation-unbinds-key.md): confirming the real robot gave its key to a refused copy
- [batch15-2-robot-wiped-during-outage](batch15-2-robot-wiped-during-outage.md): a lost zone was open for a robot that was wiped during the outage
- [batch15-3-robot-upgraded-before-voters](batch15-3-robot-upgraded-before-voters.md): a robot that was upgraded before the voters stood still for a whole recovery
- [batch16-1-removal-copy-excludes-successor](batch16-1-removal-copy-excludes-successor.md): the copy of a removal took the vote of a new gateway with that name
- [batch16-2-lost-registration-repeats-loss](batch16-2-lost-registration-repeats-loss.md): a lost registration declared a loss at every cold start
- [batch17-1-replaced-machine-refuses](batch17-1-replaced-machine-refuses.md): a replaced machine still refused messages
- [batch18-1-copy-keeps-binding](batch18-1-copy-keeps-binding.md): a copy kept the binding after the real robot was confirmed
- [batch18-2-crash-on-full-disk](batch18-2-crash-on-full-disk.md): a delivered closure was unreadable after a crash on a full disk
- [checks-1-removed-member-meets-count](checks-1-removed-member-meets-count.md): The receipt of a removed member completes a message (checks-1)
- [ci-1-substring-of-epoch](ci-1-substring-of-epoch.md): a test took three characters of an epoch for a site's name
- [ci-2-incidental-values](ci-2-incidental-values.md): checks whose verdict depended on an incidental value
- [ci-3-tests-in-real-time](ci-3-tests-in-real-time.md): tests whose verdict depended on the timing of the machine
- [clientfixes-1-delayed-transfer](clientfixes-1-delayed-transfer.md): A delayed transfer cleared a zone
- [clientfixes-2-supplied-call-id](clientfixes-2-supplied-call-id.md): A rejected publish with a supplied call ID blocked its sender
- [clientfixes-3-final-rejection-of-site](clientfixes-3-final-rejection-of-site.md): `sites add` deleted the keys of a site that it had added
- [clientfixes-4-retained-seed](clientfixes-4-retained-seed.md): A rejected import kept the seed of every later key
- [clientfixes-5-throttled-gateway](clientfixes-5-throttled-gateway.md): Large publishes never left a throttled gateway
- [clients5-1-leading-feed-refuses-others](clients5-1-leading-feed-refuses-others.md): A feed whose clock was ahead made every other report too old
- [clients5-2-restart-without-rewound](clients5-2-restart-without-rewound.md): A sender stream started over without `rewound`
- [clients5-3-lagging-sender-fails](clients5-3-lagging-sender-fails.md): A Go sender whose clock was behind got unknown outcomes
- [clients5-4-gap-stops-bridge](clients5-4-gap-stops-bridge.md): Each gap notice stopped the MQTT bridge for half a second
- [clients5-5-skipped-copy-commits-gap](clients5-5-skipped-copy-commits-gap.md): An MQTT consumer never handled a gap notice
- [clients5-6-cold-starts-delay-expiry](clients5-6-cold-starts-delay-expiry.md): Frequent cold starts kept a message from expiring
- [clients-1-pause-extends-validity](clients-1-pause-extends-validity.md): CLIENTS-1 = ZONES-4: a pause of a gateway extended a clear event
- [clients-2-watch-on-cut-off-gateway](clients-2-watch-on-cut-off-gateway.md): Clearance watches never left a cut-off or removed gateway
- [clients-3-blocked-sender](clients-3-blocked-sender.md): One rejected request blocked its sender for the life of the Client
- [clients-4-third-gateway](clients-4-third-gateway.md): The example door stayed locked beside three healthy gateways
- [clients-5-empty-flag](clients-5-empty-flag.md): an empty flag meant true
- [clients-6-publisher-continues](clients-6-publisher-continues.md): A Publisher continued after a rejected message
- [clients-7-quadratic-selector](clients-7-quadratic-selector.md): One long selector stopped a ledger for 25 s
- [clients-8-parallel-uploads](clients-8-parallel-uploads.md): On a slow uplink, parallel attempts made every upload time out
- [clients-9-zone-list-watchers](clients-9-zone-list-watchers.md): watchers of the zone list caused elections
- [clients-10-failover-behind-proxy](clients-10-failover-behind-proxy.md): Behind a reverse proxy, streams failed over after 4.5 s
- [clients-13-lists-on-cut-off-gateway](clients-13-lists-on-cut-off-gateway.md): Lists did not leave a cut-off gateway
- [clients-14-closure-during-upload](clients-14-closure-during-upload.md): A closure with a payload got 429 during safety uploads
- [clients-15-stream-outlives-revocation](clients-15-stream-outlives-revocation.md): A revoked token kept its stream for 4 s
- [clients-16-site-token-reads-other-site](clients-16-site-token-reads-other-site.md): A site's token read members of other sites
- [clients-17-silent-body](clients-17-silent-body.md): A rejected request with a silent body had no timeout
- [clients-18-wait-at-watch-limit](clients-18-wait-at-watch-limit.md): A wait returned an outdated answer at the watch limit
- [clients-ambiguous-input](clients-ambiguous-input.md): The API altered or ignored ambiguous input
- [clients-distant-gateway](clients-distant-gateway.md): The Go client lost its streams to a distant gateway
- [clients-replayed-first-publish](clients-replayed-first-publish.md): A first publish reported `replayed`
- [clocks-1-fork-end-with-offset](clocks-1-fork-end-with-offset.md): the end of a fork went undeclared when voters' clocks differed
- [clocks-2-audit-loss-ends-early](clocks-2-audit-loss-ends-early.md): a slow clock hides lost history from `audit export --since`
- [confirm-1-copy-without-id](confirm-1-copy-without-id.md): confirming a downgraded robot admitted a refused copy without an ID
- [connectors2-1-replay-overflows-link](connectors2-1-replay-overflows-link.md): A device with many claims could not attach
- [connectors2-4-released-cursor](connectors2-4-released-cursor.md): A released closure became applied after a wipe (partly fixed)
- [connectors2-7-receive-on-earlier-node](connectors2-7-receive-on-earlier-node.md): receive failed on a running node of the earlier release
- [connectors-1-late-repetition](connectors-1-late-repetition.md): The Go client executed an unresolved call at any later time
- [connectors-at-first-release-node](connectors-at-first-release-node.md): The bridge and `receive` failed beside a node of the first release
- [contradicted-position-selectors](contradicted-position-selectors.md): A contradicted position hid a robot from zone selectors
- [core-1-removed-robot-outside](core-1-removed-robot-outside.md): removing a robot that could not learn of a closure cleared the zone
- [core-2-slow-payload-repair](core-2-slow-payload-repair.md): A damaged payload was repaired at one block a second
- [core-3-relay-duplicate](core-3-relay-duplicate.md): the duplicate of a robot that is a relay never ended
- [core-5-revived-positions](core-5-revived-positions.md): `ttl: none` revived lapsed positions
- [dashboard-1-closure-payload-banner](dashboard-1-closure-payload-banner.md): the payload of a closure was shown as not clear
- [dashboard-2-flickering-tiles](dashboard-2-flickering-tiles.md): tiles alternated with UNKNOWN
- [dashboard-3-slow-site-list](dashboard-3-slow-site-list.md): a silent site was blamed on the gateway
- [dashboard-4-blocker-without-cause](dashboard-4-blocker-without-cause.md): a blocking robot had no cause
- [dashboard-5-list-cannot-scroll](dashboard-5-list-cannot-scroll.md): a list of blocking robots could not be scrolled
- [dashboard-6-two-windows](dashboard-6-two-windows.md): two windows exhaust the connections of HTTP/1.1
- [dashboard-7-rows-of-previous-site](dashboard-7-rows-of-previous-site.md): one site's messages stood under another's heading
- [dashboard-8-removed-robot-unmarked](dashboard-8-removed-robot-unmarked.md): a site with a removed robot looked healthy
- [devices4-2-claim-replay-overloads-site](devices4-2-claim-replay-overloads-site.md): The replay of claims overloaded an idle site
- [devices4-3-c-leaf-spool](devices4-3-c-leaf-spool.md): A partial payload kept the C leaf's disk full
- [devices4-4-mqtt-skipped-closure](devices4-4-mqtt-skipped-closure.md): An MQTT consumer acknowledged a closure that it never handled
- [devices4-5-slow-sender-stream](devices4-5-slow-sender-stream.md): A slow reader of a sender stream never caught up
- [devices4-6-checkpoints-rewrite-every-run](devices4-6-checkpoints-rewrite-every-run.md): Each commit rewrote every run of its sender
- [devices4-7-burst-on-slow-uplink](devices4-7-burst-on-slow-uplink.md): A Publisher's burst on a slow uplink was copied to every gateway
- [devices4-8-older-cursor-loses-release](devices4-8-older-cursor-loses-release.md): An older copy of a cursor lost its release
- [devices-1-lost-closure-on-failing-disk](devices-1-lost-closure-on-failing-disk.md): A robot on a failing disk stayed ready without its closure
- [devices-2-gap-across-epochs](devices-2-gap-across-epochs.md): One damaged record deleted the intact messages after it
- [devices-3-gap-acknowledgement](devices-3-gap-acknowledgement.md): The MQTT bridge ignored the acknowledgement of a gap notice
- [devices-4-discarded-closure-applied](devices-4-discarded-closure-applied.md): A discarded closure became applied after a wipe
- [devices-5-foreign-output-directory](devices-5-foreign-output-directory.md): receive adopted the output directory of another node
- [devices-6-c-leaf-unannounced-file](devices-6-c-leaf-unannounced-file.md): The C leaf applied a file that it never announced
- [devices-7-partial-payload-fills-disk](devices-7-partial-payload-fills-disk.md): A partial payload kept the disk full
- [devices-8-expired-without-verdict](devices-8-expired-without-verdict.md): An expired message without a verdict blocked its sender
- [devices-9-oversized-mqtt-message](devices-9-oversized-mqtt-message.md): An oversized message disrupted the zone state on MQTT
- [devices-10-socket-on-read-only-disk](devices-10-socket-on-read-only-disk.md): The node did not start on a read-only disk
- [devices-11-close-hides-lost-commit](devices-11-close-hides-lost-commit.md): Close hid a lost commit
- [devices-12-sync-ignores-release](devices-12-sync-ignores-release.md): Sync did not wait for a release
- [devices-13-omitted-sender](devices-13-omitted-sender.md): The C leaf was slow for senders beyond the 64th
- [devices-14-python-truncated-stream](devices-14-python-truncated-stream.md): The Python client took a crash of the node for a replaced subscription
- [devices-15-receive-count-not-applied](devices-15-receive-count-not-applied.md): receive --count exited before it reported applied
- [devices-16-closure-behind-transfer](devices-16-closure-behind-transfer.md): On the C leaf, a closure waited for another sender's patch
- [divergence-1-software-version](divergence-1-software-version.md): Voters could publish different zone states after a loss of history
- [feed-roster-delays-slow-relay](feed-roster-delays-slow-relay.md): Roster changes delayed `safety` messages to a slow relay (FEED-ROSTER)
- [starved-1](starved-1-third-relay.md): A device without CPU time found a third relay late
- [full-machine](full-machine.md): A full machine turns into seconds of delay
- [starved-1](../reviews/batches-and-failover.md): A starved device finds a third relay late
- [guarantee-of-a-copy](guarantee-of-a-copy.md): The original kept the stop guarantee that its copy had registered
- [handled-state-of-earlier-start](handled-state-of-earlier-start.md): `PUT /v1/zones/handled` accepted a state of the previous start
- [history2-2-gap-after-wipe](history2-2-gap-after-wipe.md): After a wipe and a cold start, a gap covered handled messages
- [history3-5-purged-publish-repeats](history3-5-purged-publish-repeats.md): A delayed copy of a purged publish was accepted again
- [history3-6-evicted-predecessor](history3-6-evicted-predecessor.md): Other senders evicted a publisher's predecessor
- [history-1-audit-page-across-epochs](history-1-audit-page-across-epochs.md): The audit copy discarded a page that spans two epochs
- [history-2-outdated-roster](history-2-outdated-roster.md): A message was complete without a matching member of another site
- [history-5-forgotten-subject](history-5-forgotten-subject.md): `if_latest` accepted a stale version
- [history-6-repeated-resend](history-6-repeated-resend.md): The repetition of an accepted resend got 410
- [history-8-unknown-member](history-8-unknown-member.md): A cut-off gateway denied a new member or site
- [inherited-directory-lock](inherited-directory-lock.md): A closed node could leave its directory locked
- [k1-former-sole-voter](k1-former-sole-voter.md): A former sole voter served a history of its own
- [k2-copied-key](k2-copied-key.md): a copy of a robot's key confirms for the robot
- [k3-robot-outside-zone](k3-robot-outside-zone.md): a zone was clear while a robot outside it still had a valid state in which it was open
- [k4-adopted-directory](k4-adopted-directory.md): A copied directory without an owner confirmed another node's messages
- [k5-bare-cursor](k5-bare-cursor.md): A wiped node confirmed a message that the application got only as a gap
- [k6-restored-voters](k6-restored-voters.md): Voters that were restored from backups lost a closure unnoticed (K6)
- [k7-cold-start-without-a-voter](k7-cold-start-without-a-voter.md): A cold start with four of five voters lost entries
- [k8-forced-recovery-forks](k8-forced-recovery-forks.md): A forced recovery forked a ledger that still had a quorum (K8)
- [k9-unsynced-summary](k9-unsynced-summary.md): A wiped robot was ready without a message that it had confirmed
- [k10-unsynced-directory](k10-unsynced-directory.md): A new data directory or snapshot could vanish in a power loss
- [k11-gap-covers-handled](k11-gap-covers-handled.md): A gap covered messages that the application had handled
- [k12-delayed-position-report](k12-delayed-position-report.md): a position report that is delayed before the gateway looks fresh (open)
- [k13-stopped-quorum-clocks](k13-stopped-quorum-clocks.md): stopped clocks extend positions, immobilizations and freshness
- [k14-removed-robot-without-state](k14-removed-robot-without-state.md): a removed robot stayed fresh without the zone state
- [k15-recovered-message-is-a-gap](k15-recovered-message-is-a-gap.md): A recovered message reaches some devices only as a gap (K15, partly fixed)
- [k16-audit-clock-behind](k16-audit-clock-behind.md): a wrong clock shortened the retention of audit events
- [k17-first-release-rules](k17-first-release-rules.md): a site kept the first release's false clearances while one voter was not upgraded
- [k18-collapse-under-overload](k18-collapse-under-overload.md): An overloaded site collapsed (K18, K39, K19)
- [k19-crash-of-first-release](k19-crash-of-first-release.md): a node of the first release crashed on 4 starved cores (not reproduced)
- [k21-senders-are-never-forgotten](k21-senders-are-never-forgotten.md): Generated sender names fill a site (K21, partly fixed)
- [k22-interrupted-forced-recovery](k22-interrupted-forced-recovery.md): An interrupted forced recovery left the ledger down
- [k23-large-reset](k23-large-reset.md): A feed with a million tombstones could not be copied (K23)
- [k24-blocked-for-good](k24-blocked-for-good.md): a device stays `pending` until it is wiped; a robot blocks until it has a new key
- [k25-outdated-revocations](k25-outdated-revocations.md): A gateway accepted a revoked token
- [k26-unverifiable-witness](k26-unverifiable-witness.md): One faulty device can declare lost history (K26, open)
- [k27-forged-handshake-reply](k27-forged-handshake-reply.md): A forged handshake reply spoiled a dial
- [k28-lost-packets-hold-credit](k28-lost-packets-hold-credit.md): Delays that the buffer limit forces (K28, K32, K37): open
- [k29-stays-on-fallback](k29-stays-on-fallback.md): A device stayed on another site's gateway after its ledger was back
- [k30-released-robots-on-throttled-gateway](k30-released-robots-on-throttled-gateway.md): robots of the first release miss P5 when their gateway is throttled during a patch (open)
- [k31-inflated-base](k31-inflated-base.md): A returned robot starved behind links that had opened on a full radio
- [k34-quick-restart](k34-quick-restart.md): A node that restarts within 3 s can grant more than its buffer (partly fixed)
- [k35-one-name-in-two-sites](k35-one-name-in-two-sites.md): Two cut-off sites can enroll one name (K35, fixed for devices and selectors)
- [k35-one-way-ring](k35-one-way-ring.md): A ring of one-way links carried nothing (K35)
- [k36-cut-off-origin-stops-robots](k36-cut-off-origin-stops-robots.md): A cut-off site stopped another site's robots beyond retention (with K20)
- [k38-two-paused-gateways](k38-two-paused-gateways.md): healthy robots waited 2.4 s when two of six gateways paused (not reproduced)
- [k39-closures-under-normal-overload](k39-closures-under-normal-overload.md): closures are slow under an overload of `normal` publishes (open without spare CPU)
- [late-patch-starves-normal](late-patch-starves-normal.md): A late patch starves normal messages
- [late-redial](late-redial.md): A robot dialed further relays up to 300 ms after its dials had timed out
- [ledger-1-snapshot-discards-payloads](ledger-1-snapshot-discards-payloads.md): A downloaded snapshot discarded the last copy of accepted payloads
- [ledger-2-forgotten-receipts](ledger-2-forgotten-receipts.md): Devices and relays forgot receipts that the ledger never got
- [ledger-3-false-history-loss](ledger-3-false-history-loss.md): A correct robot made the ledger declare lost history (LEDGER-3, HISTORY-4)
- [ledger-5-rejected-publishes-fill-disks](ledger-5-rejected-publishes-fill-disks.md): Rejected publishes filled every voter's disk
- [ledger-6-full-voter-never-recovers](ledger-6-full-voter-never-recovers.md): A voter whose disk had filled never freed it
- [ledger-7-full-leader-keeps-leading](ledger-7-full-leader-keeps-leading.md): A leader with a full disk kept leading
- [ledger-8-snapshot-waits-for-payloads](ledger-8-snapshot-waits-for-payloads.md): A Raft snapshot waited for the backlog of payloads
- [ledger-9-damaged-page-panic](ledger-9-damaged-page-panic.md): A damaged page made the leader panic
- [ledger-10-page-estimates](ledger-10-page-estimates.md): The caches of pages ignored attributes
- [ledger-11-late-stamps](ledger-11-late-stamps.md): Delays of expiry added up over failovers
- [ledger-12-retention-counts-outage](ledger-12-retention-counts-outage.md): Retention counted an outage that one voter survived
- [ledgerfixes-1-two-recoveries](ledgerfixes-1-two-recoveries.md): The survivor of an earlier recovery replaced the running ledger
- [limits-1-refused-removal-keeps-exclusion](limits-1-refused-removal-keeps-exclusion.md): a refused removal left its voter excluded
- [limits-2-stored-fallbacks-not-passed-on](limits-2-stored-fallbacks-not-passed-on.md): a restarted relay did not pass its stored fallback gateways on
- [limits-3-alternate-nonce-ignored](limits-3-alternate-nonce-ignored.md): three checks ignored a call's alternate nonce
- [limits-4-change-is-always-overtaken](limits-4-change-is-always-overtaken.md): a change of a member starves while that member keeps changing
- [lost-shortened-guarantee](lost-shortened-guarantee.md): Lost history dropped the wait of a shortened stop guarantee
- [next-leader-holds-successor](next-leader-holds-successor.md): A new leader held the successor of a rejected publish for 1 s
- [operations2-1-unknown-site](operations2-1-unknown-site.md): A wiped site rejected an added site for good
- [operations2-2-reused-gateway-name](operations2-2-reused-gateway-name.md): A wiped gateway rejected peers that were enrolled again under their names
- [operations2-5-small-payloads-keep-disk-full](operations2-5-small-payloads-keep-disk-full.md): A voter whose disk had filled with small payloads stayed inactive
- [operations2-6-returning-former-voter](operations2-6-returning-former-voter.md): A former voter beside two wiped ones forked the ledger
- [operations3-14-outdated-fleet-directory](operations3-14-outdated-fleet-directory.md): An outdated fleet directory enrolled a robot without its site's decoders
- [operations3-15-summary-blocks-downgrade](operations3-15-summary-blocks-downgrade.md): A gateway could not return to 0865a17 before its ledger's switch
- [operator2-9-claims-of-lost-member](operator2-9-claims-of-lost-member.md): Claims of a lost member confirmed for its successor
- [operator2-11-lost-robot-stays-fresh](operator2-11-lost-robot-stays-fresh.md): A robot that its ledger had lost stayed fresh
- [operator-1-rejected-set-voters](operator-1-rejected-set-voters.md): A rejected `set-voters` made the voters diverge during an upgrade
- [operator-2-recovery-before-upgrade](operator-2-recovery-before-upgrade.md): `recovery` closed no zone in a fleet that the first release had created
- [operator-4-audit-copy-on-slow-link](operator-4-audit-copy-on-slow-link.md): A change of voters over a slow link dropped the audit log
- [operator-5-wiped-former-voters](operator-5-wiped-former-voters.md): Wiped former voters started a second ledger
- [operator-6-released-robots](operator-6-released-robots.md): Released robots still crashed after a gateway's replacement
- [operator-6-removed-relay-chosen](operator-6-removed-relay-chosen.md): Robots chose a removed gateway, and then panicked
- [operator-7-borrowed-voter-removal](operator-7-borrowed-voter-removal.md): Removing a borrowed voter ended another site's quorum
- [operator-8-wiped-gateway-never-rejoins](operator-8-wiped-gateway-never-rejoins.md): A wiped gateway never rejoined after its peers were replaced
- [operator-9-empty-disks-wait-for-removed-voter](operator-9-empty-disks-wait-for-removed-voter.md): A cold start from empty disks waited for a removed voter
- [operator-10-site-without-keys](operator-10-site-without-keys.md): The advice of a failed `sites add` deleted the site's keys
- [operator-11-lost-revocation](operator-11-lost-revocation.md): A forced recovery undid a revocation in other sites
- [operator-12-borrowed-stopped-gateway](operator-12-borrowed-stopped-gateway.md): `sites add` borrowed a gateway that was down
- [operator-13-site-token-drops-vote](operator-13-site-token-drops-vote.md): A site's token removed another site's voter
- [operator-14-recovery-caller](operator-14-recovery-caller.md): The `recovery` event had no caller
- [operator-15-member-filter](operator-15-member-filter.md): The audit filter omitted decisions that relied on an immobilized robot
- [operator-17-checkout-umask](operator-17-checkout-umask.md): Packages depended on the checkout's umask
- [order-1-immobilization-after-failover](order-1-immobilization-after-failover.md): An immobilization from before a move took effect after a failover
- [order-2-immobilization-refused](order-2-immobilization-refused.md): New immobilizations were refused for as long as a clock had been ahead
- [outdated-rosters-file](outdated-rosters-file.md): A command could miss the change that preceded it
- [pending-after-decisive-refusals](pending-after-decisive-refusals.md): A message stayed pending although refusals had made its threshold unreachable
- [procedures-2-import-never-completes](procedures-2-import-never-completes.md): An import never wrote its directories
- [procedures-4-second-import-deletes-keys](procedures-4-second-import-deletes-keys.md): A second import deleted the keys of an unfinished one
- [procedures-5-filtered-loss](procedures-5-filtered-loss.md): Audit filters hid lost history
- [procedures-6-revoke-by-name](procedures-6-revoke-by-name.md): `tokens revoke` reported success for a name
- [procedures-7-transfer-grants-declarations](procedures-7-transfer-grants-declarations.md): A transfer gave a robot declarations that it lacked
- [procedures-8-ignored-lifetime](procedures-8-ignored-lifetime.md): Later certificates ignored `certificate_lifetime`
- [procedures-9-partial-import](procedures-9-partial-import.md): An import with an invalid row enrolled the others
- [procedures-10-shared-audit-position](procedures-10-shared-audit-position.md): Returned voters hid recovered audit events
- [procedures-11-transfer-overwrites-key](procedures-11-transfer-overwrites-key.md): A transfer overwrote a device's only key
- [random-1-clearance-waits-for-dead-leaf](random-1-clearance-waits-for-dead-leaf.md): a clearance waits for the leader's last device
- [random-2-untraced-delays](random-2-untraced-delays.md): ten of 10,000 random simulations miss P5 (open)
- [random-3-late-frozen-targets](random-3-late-frozen-targets.md): a recovery ignored the receipts of late-frozen targets
- [random-4-late-duplicate](random-4-late-duplicate.md): a duplicate is detected late (fixed)
- [record5-1-read-error-loses-payload](record5-1-read-error-loses-payload.md): a second of failed reads destroyed intact data
- [record5-2-read-error-drops-delivered-message](record5-2-read-error-drops-delivered-message.md): a second of failed reads turned delivered messages into gaps
- [record5-3-lossy-relays](record5-3-lossy-relays.md): a robot alternates between two lossy gateways
- [record5-4-relay-forgets-fallbacks](record5-4-relay-forgets-fallbacks.md): a restarted relay forgot its fallback gateways
- [record5-5-relay-search](record5-5-relay-search.md): a robot does not find its one reachable relay
- [record5-6-cut-off-relays](record5-6-cut-off-relays.md): robots cycle among relays that are cut off from the ledger
- [relayfixes-1-pause-deletes-staged-payload](relayfixes-1-pause-deletes-staged-payload.md): A paused leader deleted a staged payload and then committed its message
- [relayfixes-2-c-leaf-deadlock](relayfixes-2-c-leaf-deadlock.md): The C leaf deadlocked with its application at every start
- [relayfixes-3-hung-summary-write](relayfixes-3-hung-summary-write.md): A relay with a hung disk withheld receipts
- [relays2-2-damaged-purged-safety-message](relays2-2-damaged-purged-safety-message.md): A damaged, purged safety message stopped a robot for good
- [relays3-1-shedding-restarts-patch](relays3-1-shedding-restarts-patch.md): Throttled gateways restarted a C leaf's patch until it expired
- [relays3-4-longer-route](relays3-4-longer-route.md): A longer route stalled a patch, and the safety message behind it
- [relays3-6-throttle-without-queue](relays3-6-throttle-without-queue.md): A leader behind a throttle with a short queue stayed leader
- [relays-1-purged-message-returns](relays-1-purged-message-returns.md): A purged message returned after a WAN cut
- [relays-2-pull-keeps-first-feed](relays-2-pull-keeps-first-feed.md): A pull knew only the sources of its first feed
- [relays-3-unbounded-pulls](relays-3-unbounded-pulls.md): A burst above the WAN's rate stopped the transfers
- [relays-5-throttled-relay-overloads-gateways](relays-5-throttled-relay-overloads-gateways.md): One throttled relay overloaded the gateways
- [relays-6-throttled-gateway-keeps-transfers](relays-6-throttled-gateway-keeps-transfers.md): Robots stayed on a throttled gateway during a patch
- [relays-7-roster-changes-reset-lag](relays-7-roster-changes-reset-lag.md): Roster changes kept a throttled WAN subscriber
- [relays-8-throttled-wan-path](relays-8-throttled-wan-path.md): Nothing avoided a throttled WAN path of one gateway
- [relays-9-stalled-pulls-block-repair](relays-9-stalled-pulls-block-repair.md): Stalled pulls kept a voter from becoming active
- [reports-1-hung-relay-disk](reports-1-hung-relay-disk.md): A relay with a hung disk kept its robots
- [reports-2-pinned-source-address](reports-2-pinned-source-address.md): A leaf kept the source address of an interface that was down
- [reports-3-purged-sequences](reports-3-purged-sequences.md): A resumed sender stream skipped purged messages silently
- [reports-4-blocked-log](reports-4-blocked-log.md): A full log pipe hung a gateway
- [reports-5-idle-connections](reports-5-idle-connections.md): Idle connections made the gateways' storage fail
- [reports-6-closed-log](reports-6-closed-log.md): A gateway died of SIGPIPE when it logged
- [reports-7-mixed-address-families](reports-7-mixed-address-families.md): Gateways of different address families never connected
- [restore-1-unchanged-provenance](restore-1-unchanged-provenance.md): A restore with `rsync` lost a closure unnoticed
- [restore-2-copied-majority](restore-2-copied-majority.md): Two restored voters beside a lagging one lost a closure unnoticed
- [restore-3-late-loss-period](restore-3-late-loss-period.md): The period of a loss began after the lost events
- [restore-4-restored-former-voters](restore-4-restored-former-voters.md): Restored former voters began a second history
- [restore-5-lost-settings-of-lower-version](restore-5-lost-settings-of-lower-version.md): A lost roster with a lower version lost its robot class and its lapsing
- [review-1-forked-rosters](review-1-forked-rosters.md): A reused member index gave a false receipt (REVIEW-1, PROCEDURES-1, PROCEDURES-3)
- [review-2-delayed-member-change](review-2-delayed-member-change.md): a delayed copy of a finished command cleared a zone
- [review-3-sender-stream-fills-wan](review-3-sender-stream-fills-wan.md): One reader of a sender stream stopped safety messages to its site
- [review-4-undecodable-entry](review-4-undecodable-entry.md): After one undecodable entry, the leader answered no change
- [review-5-reused-sequences](review-5-reused-sequences.md): After a recovery, a resumed sender stream skipped new messages
- [review-6-evicted-source](review-6-evicted-source.md): an evicted source accepted an older `source_sequence`
- [review-7-stale-fallback-gateways](review-7-stale-fallback-gateways.md): Robots never learned that their fallback gateways were replaced
- [review-8-revoked-during-upload](review-8-revoked-during-upload.md): A revoked token published 51 s after its revocation
- [revived-first-release-position](revived-first-release-position.md): Switching lapsing off revived a lapsed position of the first release
- [ring-test-needed-leftover-links](ring-test-needed-leftover-links.md): The test of a ring of established links depended on leftover links
- [shortened-ttl-ignored](shortened-ttl-ignored.md): A shorter `ttl` was ignored after a pause of the gateway
- [sole-voter-late-after-restart](sole-voter-late-after-restart.md): SOLE-VOTER: a fleet with one gateway misses P5 after that restarts
- [switch-1-dropped-member](switch-1-dropped-member.md): voters panicked at the switch if a lost roster had dropped a member
- [t-admin-2-truncation-alert](t-admin-2-truncation-alert.md): the truncation alert outlived a raised `max_audit_size`
- [t-apps-1-door-locked-during-recovery](t-apps-1-door-locked-during-recovery.md): the example door stayed locked during a recovery
- [t-apps-2-zone-acknowledgement-at-broker-restart](t-apps-2-zone-acknowledgement-at-broker-restart.md): a restart of the MQTT broker lost the acknowledgement of a zone state
- [t-b19-1-bound-robot-is-refused](t-b19-1-bound-robot-is-refused.md): t-b19-1, t-b19-4: the ledger refused the real robot
- [t-b19-3-copy-shares-incarnation](t-b19-3-copy-shares-incarnation.md): after lost history, a copy got the incarnation of the running robot
- [t-b22-binding-after-a-loss](t-b22-binding-after-a-loss.md): t-b22-1 to t-b22-4: after lost history, a copy took a robot's key
- [t-b24-3-sequence-after-unsequenced-report](t-b24-3-sequence-after-unsequenced-report.md): a delayed report with a sequence replaced a newer one without
- [t-b25-1-slow-feed-lapses](t-b25-1-slow-feed-lapses.md): a feed with a long round trip lapses the robots that move (partly fixed)
- [t-b25-2-delayed-report-across-switch](t-b25-2-delayed-report-across-switch.md): a delayed report replaced a newer one from before the revised rules
- [t-b25-3-agreeing-sources-lapse](t-b25-3-agreeing-sources-lapse.md): two sources that agreed on a robot made its position lapse for good
- [t-b27-1-unrecorded-order-across-switch](t-b27-1-unrecorded-order-across-switch.md): a report that was delayed across the switch still replaced some newer ones
- [t-b27-2-estimate-between-exact-reports](t-b27-2-estimate-between-exact-reports.md): a delayed report with an exact `as_of` replaced a newer one with an estimate
- [t-b27-3-contradiction-never-ends](t-b27-3-contradiction-never-ends.md): overlapping sources never ended a contradiction that had no time
- [t-b27-4-move-with-overlapping-sources](t-b27-4-move-with-overlapping-sources.md): a robot that two overlapping sources report lapses at each move
- [t-b29-1-odd-time-of-second-release](t-b29-1-odd-time-of-second-release.md): a `ledger_time` of the second release can pass for an estimate
- [t-clients-1-confirmation-unbinds-key](t-clients-1-confirmation-unbinds-key.md): t-clients-1, t-clients-2: a confirmation gave a robot's key to its copy
- [t-clients-3-lost-zone-acknowledgement](t-clients-3-lost-zone-acknowledgement.md): a restart of the MQTT bridge lost the acknowledgement of a zone state
- [t-clients-4-unprinted-file](t-clients-4-unprinted-file.md): `receive` never printed some files
- [t-clients-5-truncated-answer](t-clients-5-truncated-answer.md): a truncated answer looked like a refusal
- [t-clients-6-interrupted-count](t-clients-6-interrupted-count.md): an interrupted `receive --count` exited with 0
- [t-clients-7-abandoned-commit](t-clients-7-abandoned-commit.md): a commit that had timed out lost a message
- [t-core-1-close-reports](t-core-1-close-reports.md): a delayed position report replaced one that had followed within 250 ms
- [t-core-2-sequence-extended-ttl](t-core-2-sequence-extended-ttl.md): a delayed batch with a sequence replaced the `ttl` of a newer one without
- [t-core-3-slow-leader-clock](t-core-3-slow-leader-clock.md): a leader with a slow wall clock accepted a purged publish again
- [t-core-4-backup-of-a-recovered-history](t-core-4-backup-of-a-recovered-history.md): one voter's backup of a recovered history replaced a reinstalled ledger
- [t-devices-1-frame-before-release](t-devices-1-frame-before-release.md): a queued frame removed a release from the cursor
- [t-history-2-clock-behind-wins](t-history-2-clock-behind-wins.md): an outdated survivor won because its wall clock was behind
- [t-history-3-epoch-behind-devices](t-history-3-epoch-behind-devices.md): a reinstalled site accepted messages in an epoch that its devices ignore
- [t-history-4-guarantee-lost-with-site](t-history-4-guarantee-lost-with-site.md): running robots lose their stop guarantee with the site's ledger
- [t-history-5-sequence-ignored](t-history-5-sequence-ignored.md): a position lapses although `source_sequence` orders its reports (open)
- [t-ops-1-unrecorded-reports](t-ops-1-unrecorded-reports.md): `ttl: none` revived a report whose source an earlier release had not kept
- [t-ops-2-positions-after-a-cold-upgrade](t-ops-2-positions-after-a-cold-upgrade.md): the upgrade from the first release revived positions from before a cold start
- [t-ops-3-sequence-of-the-first-release](t-ops-3-sequence-of-the-first-release.md): the upgrade forgot the first release's `source_sequence`
- [t-ops-4-name-enrolled-again](t-ops-4-name-enrolled-again.md): an upgrade step removed the successor of a removed robot
- [t-ops-5-inherited-divergence](t-ops-5-inherited-divergence.md): a voter that diverged under an earlier release stays diverged
- [t-ops-6-every-voter-replaced](t-ops-6-every-voter-replaced.md): replacing every voter of a first-release site lost its ledger
- [t-ops-7-backup-of-an-earlier-release](t-ops-7-backup-of-an-earlier-release.md): a restored backup of an earlier release is no witness of a loss
- [t-ops-8-receipt-from-former-site](t-ops-8-receipt-from-former-site.md): `audit explain` credited a transferred robot with its receipt from the former site
- [t-runbooks-1-transfer-drops-machine-id-file](t-runbooks-1-transfer-drops-machine-id-file.md): a transfer dropped `machine_id_file`
- [t-runbooks-2-certificate-behind-relay](t-runbooks-2-certificate-behind-relay.md): no alert for a certificate behind a relay (open)
- [t-runbooks-3-explain-credits-successor](t-runbooks-3-explain-credits-successor.md): `audit explain` credited a receipt to the successor of a name
- [t-runbooks-4-two-voters](t-runbooks-4-two-voters.md): a site with two voters looked healthy
- [t-runbooks-5-interrupted-sites-add](t-runbooks-5-interrupted-sites-add.md): an interrupted `sites add` could not be repeated
- [t-runbooks-6-transfer-drops-decoders](t-runbooks-6-transfer-drops-decoders.md): a transfer dropped a robot's own decoders
- [t-runbooks-7-failed-message-without-alert](t-runbooks-7-failed-message-without-alert.md): no alert for a failed safety message
- [t-zones-5-duplicate-hides-refusal](t-zones-5-duplicate-hides-refusal.md): a duplicate's refusal of a closure was dropped
- [t-zones-10-cut-off-copy](t-zones-10-cut-off-copy.md): a duplicate ended while the copy had a valid state
- [upgrade5-1-first-release-backup](upgrade5-1-first-release-backup.md): A backup of the first release hid a loss of history
- [upgrade5-2-copied-fleet-file](upgrade5-2-copied-fleet-file.md): a copied fleet file replaced the classes of an added site
- [upgrade5-3-guarantee-survives-upgrade](upgrade5-3-guarantee-survives-upgrade.md): A withdrawn stop guarantee counted again after the upgrade
- [upgrade5-4-recovery-before-settings](upgrade5-4-recovery-before-settings.md): A recovery during an upgrade switched lapsing off
- [upgrade5-5-c-leaf-ignores-transfer](upgrade5-5-c-leaf-ignores-transfer.md): a transferred C leaf never connected again
- [upgrade5-6-earlier-release-counts-as-progress](upgrade5-6-earlier-release-counts-as-progress.md): a change of voters waited for an earlier release without end
- [upgrade5-7-enrollment-copy-conflict](upgrade5-7-enrollment-copy-conflict.md): the copy of a successful enrollment got 409
- [zonefixes-1-late-announcement](zonefixes-1-late-announcement.md): a late payload cleared a zone without a robot outside it
- [zonefixes-2-merged-settings](zonefixes-2-merged-settings.md): The merge of a lost roster weakened clearance (ZONEFIXES-2, ZONEFIXES-3)
- [zonefixes-4-restarted-copy](zonefixes-4-restarted-copy.md): a copy that restarted skipped the wait for the original
- [zonefixes-5-lost-removal](zonefixes-5-lost-removal.md): A lost removal hid a required member
- [zonefixes-6-revived-after-cold-start](zonefixes-6-revived-after-cold-start.md): `ttl: none` revived a lapsed position after a cold start
- [zonefixes-7-repeated-pauses](zonefixes-7-repeated-pauses.md): a throttled gateway made every position report old
- [zonefixes-8-braking-outside](zonefixes-8-braking-outside.md): lost history dropped the braking time of a robot outside the zone
- [zones2-7-message-target-cannot-accept](zones2-7-message-target-cannot-accept.md): A message cleared a zone although a target could not accept it
- [zones4-1-former-source-renews](zones4-1-former-source-renews.md): A robot's former feed renewed its position
- [zones4-2-same-as-of](zones4-2-same-as-of.md): A report that waited in a proxy replaced a newer one
- [zones4-3-cold-start-forgets-order](zones4-3-cold-start-forgets-order.md): A cold start forgot the order of position reports
- [zones4-4-delayed-ttl](zones4-4-delayed-ttl.md): A delayed report restored its source's longer ttl
- [zones4-8-late-move](zones4-8-late-move.md): A delayed `members move` counted as new
- [zones4-9-queued-immobilization](zones4-9-queued-immobilization.md): A queued immobilization took effect after the robot's move
- [zones-1-delayed-close](zones-1-delayed-close.md): a delayed close and release opened a zone that was closed again
- [zones-2-reordered-positions](zones-2-reordered-positions.md): a paused gateway applied an older position over a newer one
- [zones-3-refusal-outside-zone](zones-3-refusal-outside-zone.md): a zone was clear although a robot could not get the closure
- [zones-5-redeclared-guarantee](zones-5-redeclared-guarantee.md): a guarantee that was declared again applied without a restart
- [zones-6-refused-state](zones-6-refused-state.md): the guarantee covered a robot that refuses the state
- [zones-7-queued-report](zones-7-queued-report.md): a report behind a long queue looked fresh after a pause
- [zones-8-lost-declaration](zones-8-lost-declaration.md): a recovery left a zone open whose declaration was lost
- [zones-9-inherited-immobilization](zones-9-inherited-immobilization.md): Immobilizations and positions survived a resumption (ZONES-9, ZONES-18)
- [zones-10-accumulated-tolerance](zones-10-accumulated-tolerance.md): the tolerance of 250 ms accumulated
- [zones-11-released-close](zones-11-released-close.md): a close that was released during its wait returned 200
- [zones-12-withdrawn-max-staleness](zones-12-withdrawn-max-staleness.md): a withdrawn guarantee still set `max_staleness`
- [zones-13-starved-state](zones-13-starved-state.md): changes of other zones keep a robot from being current
- [zones-15-large-zone-list](zones-15-large-zone-list.md): a large zone list closed the links between voters
- [zones-16-new-subscriber](zones-16-new-subscriber.md): standing payloads were unavailable after `zone_state` was declared
- [zones-17-early-reopening](zones-17-early-reopening.md): ZONES-17 = HISTORY-7: the payload of a release that left the zone closed was sent later
- [zones-19-reopenings-block-close](zones-19-reopenings-block-close.md): reopenings blocked a close that lowers the total of payloads

## Found in 0.4.0

- [disks-10: an upgrade on a full disk advised emptying an intact voter](disks-10-upgrade-on-a-full-disk.md)
- [assignment-outgrows-its-token](assignment-outgrows-its-token.md): An assignment reached a site outside its token
- [assumptions-03-output-files](assumptions-03-output-files.md): assumptions-03, user-22, disks-07: commands lost the files that they wrote or replaced
- [assumptions-06-tls-after-rotation](assumptions-06-tls-after-rotation.md): A rotation cut off join tokens and running clients (assumptions-05, assumptions-06, reports-75)
- [assumptions-packages-and-connectors](assumptions-packages-and-connectors.md): Packages and connectors assumed too much of their dependencies (assumptions-07, 08, 10 to 12, 14)
- [bridge-forgets-ranges-and-notices](bridge-forgets-ranges-and-notices.md): The MQTT bridge lost handled ranges and gap notices (clients-03 and 04, assumptions-13)
- [calls-client-limits](calls-client-limits.md): Clients lost the order or gave up in rarer cases (tclients-01 to 04, 07, 08, 10)
- [calls-late-copies](calls-late-copies.md): Late copies undid later changes (ledger-08; record-01, 09, 20, 27, 28; operator-09; J1, J20)
- [calls-outcomes](calls-outcomes.md): Clients and ledgers reported wrong outcomes (ledger-07; clients-10, 13, 15; assumptions-01, 02; J2)
- [calls-resend-identity](calls-resend-identity.md): A resend had another identity in each copy (ledger-01, 02, 05; record-31, 32, 33)
- [calls-resend-targets](calls-resend-targets.md): A resend replaced a newer version, or was complete too early (record-21, 25; resend-share, J5)
- [clients-06-skipped-zone-state](clients-06-skipped-zone-state.md): A skipped zone state became applied (clients-06)
- [cursor-of-a-former-membership](cursor-of-a-former-membership.md): A transferred robot applied a message that it never got, and lost others silently (clients-07 and 08)
- [damaged-last-commit](damaged-last-commit.md): One flipped bit undid a synced commit (record-10)
- [dashboard-01-to-09](dashboard-01-to-09.md): The dashboard kept a verdict, misnamed states, and lost clicks and the focus (dashboard-01 to 09)
- [dashboard-texts-for-the-wrong-subject](dashboard-texts-for-the-wrong-subject.md): The dashboard showed three texts for the wrong subject
- [disks-06-power-cut-during-node-files](disks-06-power-cut-during-node-files.md): After a power cut, `members enroll` and `sites add` could not be repeated (disks-06, disks-08)
- [disks-full-devices](disks-full-devices.md): A device stayed `storage_full` for good (delivery-07, disks-09, J43)
- [disks-full-gateways](disks-full-gateways.md): Full disks stopped a site for good (disks-01, disks-03, disks-05, ledger-03, ledger-04, J41)
- [j29-slow-clock-accepts-expired](j29-slow-clock-accepts-expired.md): A wall clock that is behind accepts an expired certificate or token (J29, open)
- [k13-j69-clock-remainders](k13-j69-clock-remainders.md): The remainders of the rules for stopped clocks (K13, J69; J3, J18, J19)
- [ledger-06-removal-stops-the-site](ledger-06-removal-stops-the-site.md): ledger-06, limits-01: the removal of an absent robot stopped the site, and lost audit events
- [limits-03-oversized-roster](limits-03-oversized-roster.md): One site of 20,000 devices kept every site from starting (limits-03)
- [limits-06-roster-change-visits-every-publication](limits-06-roster-change-visits-every-publication.md): Each roster change visited every message of every artifact
- [limits-11-busy-voter-as-gap](limits-11-busy-voter-as-gap.md): limits-11: a busy voter made an export report missing events
- [limits-open](limits-open.md): Work and memory without a bound (limits-02, 04, 05, 07 to 10, 12; large-report; open)
- [needless-stops-open](needless-stops-open.md): Needless stops and a late expiry (zones-04, user-06, ledger-09)
- [notices-of-lost-epochs](notices-of-lost-epochs.md): Gap notices were false or missing after a wipe or a corruption (delivery-06, J12, J6)
- [operator-04-lost-issuer](operator-04-lost-issuer.md): A resume overlooked a running robot whose issuer was lost (operator-04, J9)
- [operator-06-backup-lacks-audit-events](operator-06-backup-lacks-audit-events.md): operator-06, J72: a backup lacked audit events, and voters differed after a restore
- [positions-lose-receipts](positions-lose-receipts.md): A position lost the receipts of handled frames (record-03 and 04)
- [receive-stops-or-loses-files](receive-stops-or-loses-files.md): `receive` exited, left files unapplied, or lost one (disks-02 and 04, clients-05 and 16)
- [record-07-late-refusal](record-07-late-refusal.md): A robot that refused a closure late was fresh without it (record-07, J16)
- [record-08-statement-before-its-ticket](record-08-statement-before-its-ticket.md): An immobilization counted although the robot had moved since (record-08, J17)
- [reports-76-wrapped-join-token](reports-76-wrapped-join-token.md): A join token with line breaks was reported as an outage (reports-76)
- [results-blocked-or-misplaced](results-blocked-or-misplaced.md): Results were blocked, lost or accepted for a gap (record-24, clients-11, J7)
- [robot-size-limit](robot-size-limit.md): The robot example exceeded its size limit
- [rollout-failure-leaves-budget](rollout-failure-leaves-budget.md): A failure left the budget, and a resume ignored it
- [rollout-rollback-is-inexact](rollout-rollback-is-inexact.md): A rollback installed the wrong version, or none
- [rollout-stop-misses-a-site](rollout-stop-misses-a-site.md): A stop did not reach a site, and a recovery downgraded devices
- [rollout-success-omits-devices](rollout-success-omits-devices.md): A rollout and an assignment reported success without their devices
- [rollout-wave-passes-without-evidence](rollout-wave-passes-without-evidence.md): A wave passed without a device that had tested the version
- [skip-passes-other-entries](skip-passes-other-entries.md): A skip deleted, repeated or applied other messages (clients-01, 02, 09 and 17)
- [state-gap](state-gap.md): A released robot confirmed a closure that its application could not read (state-gap)
- [tclients-05-publishers-behind-nginx](tclients-05-publishers-behind-nginx.md): Publishers behind nginx delay closures (tclients-05, open)
- [tclients-06-door-deadline](tclients-06-door-deadline.md): The example door stayed unlocked beyond an immobilization (tclients-06)
- [tclients-11-payload-content-type](tclients-11-payload-content-type.md): Closures with equal bytes reported one content type (tclients-11)
- [tcore-01-transfer-reads-too-early](tcore-01-transfer-reads-too-early.md): tcore-01, tcore-02: a transfer lost a label, and denied its own removal
- [tcore-03-result-of-a-refused-machine](tcore-03-result-of-a-refused-machine.md): tcore-03: the result of a refused machine counted for the bound robot
- [tcore-06-positions-that-outlive-their-premise](tcore-06-positions-that-outlive-their-premise.md): A position counted beyond what it could state (tcore-06, 07)
- [tdoor-01-lease-after-a-refusal](tdoor-01-lease-after-a-refusal.md): A robot that refused a closure still got a lease while a commit was slow (tdoor-01, 02)
- [tops-01-manual-conversion](tops-01-manual-conversion.md): The manual upgrade lost settings and entries
- [tops-02-restore-discards-its-roster](tops-02-restore-discards-its-roster.md): A second restore discarded the roster of its backup
- [tops-04-overlooked-lost-devices](tops-04-overlooked-lost-devices.md): A resume overlooked lost robots
- [tops-06-audit-after-a-restore](tops-06-audit-after-a-restore.md): Audit answers were wrong or incomplete
- [tops-07-imports-without-identity](tops-07-imports-without-identity.md): Imported logs were not recognized, or were taken for each other
- [tops-08-unfinished-change-of-voters](tops-08-unfinished-change-of-voters.md): An unfinished change of voters lost its leaving voters
- [tops-12-device-above-the-header](tops-12-device-above-the-header.md): A device above the header was dropped silently
- [transfer-queues-open](transfer-queues-open.md): Queues without fairness or priority (delivery-05, 08 to 11; disks-11; clients-14; tcore-08; open)
- [trust-approval-after-class-change](trust-approval-after-class-change.md): A joined device became a robot without an approval
- [trust-fleet-directory-files](trust-fleet-directory-files.md): Commands replaced a linked root key and an operator's CA (assumptions-04, 09)
- [trust-full-roster-refuses-revocation](trust-full-roster-refuses-revocation.md): A full roster refused a revocation (limits-04)
- [trust-gateway-misses-retirement](trust-gateway-misses-retirement.md): A gateway that missed a retirement revived the root's tokens (operator-02, 03; J33)
- [trust-mistyped-token-id](trust-mistyped-token-id.md): A mistyped token ID was reported as revoked (user-12, J32)
- [trust-obsolete-binding](trust-obsolete-binding.md): A recovery restored an obsolete machine binding (operator-07)
- [trust-restore-revives-root-and-tokens](trust-restore-revives-root-and-tokens.md): A restore revived a retired root and a used join token (user-01, 14, 16; operator-11; reports-73; J30)
- [trust-token-scopes](trust-token-scopes.md): Tokens reached beyond their senders and sites (operator-12, clients-12)
- [trust-two-rotations](trust-two-rotations.md): Two rotations split the fleet for good (operator-08)
- [trust-unrecorded-former-tokens](trust-unrecorded-former-tokens.md): Tokens that were used at once ended with their root (operator-01)
- [tcalls-01-new-site-fails-pending-messages](tcalls-01-new-site-fails-pending-messages.md): A new site failed the pending messages of a restored site
- [tcalls-02-transfer-at-a-released-gateway](tcalls-02-transfer-at-a-released-gateway.md): `members transfer` failed at a gateway of 0.4.0
- [tcalls-03-second-copy-of-a-transfer](tcalls-03-second-copy-of-a-transfer.md): The second copy of a transfer claimed to have changed nothing
- [tcalls-04-oversized-release-blocks-its-holder](tcalls-04-oversized-release-blocks-its-holder.md): An oversized release blocked its holder behind a proxy
- [tcalls-05-flag-cannot-be-overridden](tcalls-05-flag-cannot-be-overridden.md): A script could not override a flag
- [tcalls-06-models-ignore-the-steps-of-a-removal](tcalls-06-models-ignore-the-steps-of-a-removal.md): Two property tests failed now and then after a removal
- [trecovery-01-second-restore](trecovery-01-second-restore.md): A second restore revived a stop guarantee, dropped a member, or gave a vote to a device
- [ttrust-01-transfer-skips-approval](ttrust-01-transfer-skips-approval.md): A transfer dropped the need for an approval (ttrust-01)
- [ttrust-02-restore-with-offline-key](ttrust-02-restore-with-offline-key.md): With the key offline, a restore left gateways on a retired root (ttrust-02)
- [ttrust-03-selectors-of-artifacts](ttrust-03-selectors-of-artifacts.md): Assignments and rollouts showed other sites' names (ttrust-03)
- [ttrust-04-unconfirmed-withdrawals](ttrust-04-unconfirmed-withdrawals.md): The exit codes of `tokens revoke` and `authority retire` misled (ttrust-04, tupgrade-06)
- [tupgrade-01-audit-after-the-first-fixes](tupgrade-01-audit-after-the-first-fixes.md): tupgrade-01, 02, 03, 05, 07, 09: what the first fixes of the audit log and the removal got wrong
- [user-03-zone-explanation](user-03-zone-explanation.md): user-03, user-04: `audit explain --at` described the start of the clear period
- [user-07-gateway-commands](user-07-gateway-commands.md): Commands accepted mistakes, or gave the wrong advice
- [user-09-misspelled-zone-and-class](user-09-misspelled-zone-and-class.md): A misspelled zone was clear, and a misspelled class kept its guarantee (user-09, user-11)
- [user-18-and-20-missing-steps](user-18-and-20-missing-steps.md): A page and an error omitted the next step (user-18, user-20)
- [zones-01-status-outlasts-the-wait](zones-01-status-outlasts-the-wait.md): The bridge's status permitted motion in a clear zone (zones-01)
- [zones-03-removed-robots](zones-03-removed-robots.md): A report undid `off_site`, and a removed robot had the wrong cause (zones-03; user-05, 10)
- [zones-05-ready-without-a-lease](zones-05-ready-without-a-lease.md): A parked, duplicated or held robot stayed ready, without a problem (zones-05, J93)
- [zones-ended-permits](zones-ended-permits.md): An excuse did not wait for the robot's permit (zones-02, 06, 07, 08; record-13; J68)
- [rollout-after-a-restore-of-its-origin](rollout-after-a-restore-of-its-origin.md): A restored origin trusted the waves of its backup (trollout-01 to 03)
- [rollout-pause-misses-a-released-site](rollout-pause-misses-a-released-site.md): A site of 0.4.0 ignored the pause after the origin's recovery (trollout-04)
- [rollout-earlier-recovery-withholds-versions](rollout-earlier-recovery-withholds-versions.md): A recovery of long ago kept a new artifact from a site's devices (trollout-05)
- [bare-id-after-a-wipe](bare-id-after-a-wipe.md): A bare ID applies a message that an earlier commit had passed (open)
- [connectors-beside-a-node-of-another-release](connectors-beside-a-node-of-another-release.md): The bridge and `receive` failed beside a node of another release
- [membership-notice-repeated-or-lost](membership-notice-repeated-or-lost.md): The notice of a former membership repeated without end, or was lost
- [state-commit-undoes-a-skip](state-commit-undoes-a-skip.md): A commit with a state undid a skip, and a release missed senders
- [unnamed-cursor-after-a-transfer](unnamed-cursor-after-a-transfer.md): A cursor of 0.4.0 applied a message that its program never got
- [full-device-blocked-by-a-payload](full-device-blocked-by-a-payload.md): One payload kept a full device from storing closures or other messages (tdisks-01, 02, 05, 09)
- [reserves-fill-a-shared-disk](reserves-fill-a-shared-disk.md): The reserves of many nodes filled the disk that they shared (tdisks-08)
- [quota-repeats-a-transfer](quota-repeats-a-transfer.md): Under a quota, a device keeps fetching a payload that cannot fit (tdisks-06; open)
- [unnamed-cursor-after-another-subscriber](unnamed-cursor-after-another-subscriber.md): Another subscriber's read made a cursor of 0.4.0 apply an unread message (tsecond-01)
- [foreign-lock-shrinks-reserves](foreign-lock-shrinks-reserves.md): Another program's lock shrank every reserve on the disk (tsecond-02)
- [released-relay-lease-after-a-refusal](released-relay-lease-after-a-refusal.md): A relay of 0.4.0 gave a lease to a robot that had refused a closure (released-relay)
- [ci-oversubscription](ci-oversubscription.md): CI started more fleets than its processors could run
- [former-memberships](former-memberships.md): A former membership left no notice, or its cursor confirmed a message (unnamed-cursor, omitted-sender)
- [j46-wrong-machine-or-incarnation](j46-wrong-machine-or-incarnation.md): A wrong machine or incarnation was accepted (J46; partly open)
- [limits-unbounded-reads](limits-unbounded-reads.md): Reads without a bound on work or memory (limits-02, 05, 08, 09, 10)
- [patches-on-a-full-radio](patches-on-a-full-radio.md): Patches were late or expired on a full radio (limits-07, full-radio, throttled-patch, relays3-4, power-save)
- [full-machine, K18, J54](admission-stops-limiting.md): Admission stops limiting when a site stalls
- [released-python-client-after-a-transfer](released-python-client-after-a-transfer.md): The Python client of 0.4.0 lost receipts on a marked node (tcursors-01; partly open)
- [skip-passes-a-recovered-entry](skip-passes-a-recovered-entry.md): A skip passed an unhandled message after a start on a full disk (tcursors-02)
- [read-gate-scope](read-gate-scope.md): The read gate slowed short reads, and missed other floods (tcursors-03 to 07)
- [lost-quiet-socket](lost-quiet-socket.md): A node that started under traffic lost its quiet socket, and woke for every datagram
- [suspend-error-ends-positions](suspend-error-ends-positions.md): One scanner's suspend ended every position of its site (tclears-01)
- [c-leaf-robots-delay-clear-answers](c-leaf-robots-delay-clear-answers.md): Robots with the C leaf delayed each clear answer (tclears-02)
- [batches-on-a-first-link](batches-on-a-first-link.md): A device got no offer batches on the link through which it registered
- [former-cursor-with-its-own-notice](former-cursor-with-its-own-notice.md): A former cursor with its own notice applied a message that it only spanned (tsecond-01)
- [slow-devices-limit-admission](slow-devices-limit-admission.md): Slow devices stopped the publishes to healthy ones (toverload-01 to 03, 05)
- [relaying-devices-delay-elections](relaying-devices-delay-elections.md): Relaying devices with a slow radio delayed elections (toverload-04)
- [slow-site-rejects-resends](slow-site-rejects-resends.md): A slow site that answered made resends fail (tsites-01)
- [tradio-01](tradio-01-full-radio-starves-another-path.md): A full radio starved the patch of a robot on another path
- [tradio-02](tradio-02-return-delays-a-new-patch.md): Robots that return to an older patch delay a new one (open)
- [successive-leaders-wait-too-long](successive-leaders-wait-too-long.md): The failure of a new leader delayed a close by 2.7 s

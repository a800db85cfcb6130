# Receipts by gossip, and epidemic push

## The problem

A model review of `77f2f04` found that receipts went only to a relay's parent, and a parent must rank lower. A relay that reached
only other neighbors pulled each message after a digest, but the sender saw it expire. No scenario needed gossip at all.

## Options

| Option | Verdict |
|---|---|
| Without a parent, flood merged facts to random neighbors | Not built. It carries no registration and no age, so the relay's robots could never become ready. Each hop of a message would still wait up to 1.5 s for a digest. |
| Poll the neighbors, and adopt one with a newer confirmation of the ledger | Not built. It needs no new message, but cannot tell a cut from an election, and gives no direction while the site has no quorum. |
| Neighbors announce their paths, and a relay takes a detour through a random one of the best | Chosen. A detour is an ordinary upstream, so records, receipts, registrations and polls need no second mechanism. |
| Epidemic push of records and receipts | Built, and measured below. |

`dissemination.md` rejected path vectors for their path exploration. Here there is one destination in each site, a loss is announced
at once, and a relay waits 150 ms from its loss before it adopts a route.

A route only chooses the upstream. Ages still come from causal polls (`stopped-clocks.md`), so a wrong route cannot make a device fresh.

The first release closes a link on an unknown message, and on a digest from another site. So routes are requested with a message that it
ignores, and the digest that crosses the WAN is a one-time subscription at a random voter. It is sent only while that site's leader
cannot be found; tunnels already reach a leader that exists.

## Results

`TestAnyConnectedPathOfRelaysCarriesMessagesAndReceipts` cuts a site of 14 relays down to a random spanning tree, publishes at that
instant, and requires every receipt within 2 s. Before, 48 of 48 topologies failed. Most now take about 1 s, mainly to notice silent links.

| Change | Misses in 600 topologies |
|---|---|
| Routes, with a search that starts again when a route is lost | 9 |
| A relay whose copy of the feed is empty asks its subscribers for their receipts too | 3 |
| Wrong guess, removed: pass that request on at once, not at the next tick | 4 |
| Repeat claims when a feed finishes loading | 3 |
| After a change of path, repeat claims about a sender that the relay has not seen yet | 0 |

Both real causes were one assumption: that a subscriber or a device is never ahead of its upstream.

With a single path to each of 100 relays, a search of 12 dials in each round took 2.1 to 2.4 s (4 seeds). Adding a dial for each
unanswered one, up to 36, gave 1.2 to 1.4 s, and 1.5 to 1.6 s with 150 relays.

Without faults, routes cost 0.2% more datagrams in a run of 15 s. Over 10 seeds the median closure p99 went from 129 to 116 ms, and the
worst from 177 to 317 ms. With a third of the relays killed, the longest delay went from a median of 1.21 s (worst 1.29) to 1.27 s (1.38).

## Epidemic push at fanout 6

Commit `258089d` has it, behind the constants in `gossip/epidemic.go`. Each relay gets every record from its upstream and from five
random neighbors in its site. These stay the same until they fail, because a feed is ordered; they are not drawn for each message.
The second variant also floods each new fact to them.

The simulator ran `scenarios/gossip.yaml` with 50 relays and 30 robots in each of two sites. Ranges are over 3 seeds.

| Fault | Design | Closure p50, ms | p99, ms | Longest delay, s | Amplification | Datagrams per delivery | Receipt frames/s at one node |
|---|---|---|---|---|---|---|---|
| None | Tree | 61-63 | 117-317 | 0.60-0.64 | 1.02 | 9-10 | 464-549 |
| | Epidemic records | 53-55 | 106-136 | 0.57-0.66 | 4.2 | 23-25 | 433-531 |
| | and receipts | 50 | 77-265 | 0.53-0.59 | 4.2 | 86-90 | 9,800-10,900 |
| A third of the relays killed | Tree | 50-64 | 557-1,042 | 1.01-1.38 | 1.02 | 9-10 | 464-549 |
| | Epidemic records | 50-54 | 557-960 | 1.13-1.24 | 3.5 | 21-23 | 456-543 |
| | and receipts | 49-50 | 567-859 | 1.07-1.24 | 3.5 | 69-76 | 9,400-10,900 |
| 70% cut from the gateways | Tree without detours | | | Never confirmed | | | |
| | Tree | 100-105 | 571-721 | 1.08-1.35 | 1.03 | 11-13 | 383-549 |
| | Epidemic records | 69-82 | 586-901 | 1.16-1.27 | 4.2 | 27-29 | 406-531 |
| | and receipts | 68-76 | 91-123 | 0.59-0.63 | 4.2 | 100-108 | 9,400-10,900 |

Flooding both directions hides a cut completely, which the tree cannot. It gains little when relays die, since their robots must still
move. It costs nine times the datagrams, and twice the limit of 5,000 receipt frames/s in a fleet of only 166 nodes. In `flat.yaml`, where
bandwidth is short, epidemic records alone raised the longest delay from 1.5-1.7 s to 6.0 s (one seed; I stopped the other runs, which
took several GiB each). So the tree stays.

## Prior art on merging receipts

| System and source | Method | Compared with Kernwick |
|---|---|---|
| Serf queries (`hashicorp/serf`, `serf/query.go`) | The origin collects one acknowledgement per node, by name, until a timeout. | Exact, but not merged: the origin's load is nodes times messages. |
| JGroups STABLE (`belaban/JGroups`, `doc/design/STABLE.txt`) | Members send digests to the group. Messages are stable once all have voted; a view change clears the votes. | Cumulative, but it answers only "everyone", so one silent member stops it. |
| NATS JetStream `AckAll` (`nats-io/nats.docs`, `nats-concepts/jetstream/consumers.md`) | One acknowledgement covers all earlier messages. | Merges across messages, as a claim does, but not across receivers. |
| Ethereum attestations (`ethereum/consensus-specs`, `specs/phase0/validator.md`) | Randomly selected aggregators merge votes with equal data into a bit list over the committee. | The closest to a fact. It merges across voters, for one slot. Its signatures tolerate an aggregator that lies, which Kernwick does not. |

A fact combines the last two: a cumulative range as the key, and a bitmap of members as the value.

# The full load on several machines

## The questions

Two saturated sites pass on one machine of 32 cores, which they half fill, and whose disk could not carry a third. Only more machines can answer these:

1. Does the delay stay below 2 s when every message has six sites, and then sixty, each with paused devices that return at the same moment? Or does one ledger's work for 38,000 targets a message give way first?
2. Does that hold when the machine of a sender's leader is lost at the peak?
3. Where does the time of a closure go in `kestrel.yaml`, after parity, paced patches and the changes for starved nodes?

A saturated site takes about 8 cores of the one machine, so it gets three machines of 8 slower cores: 18 for six sites, and 180 for sixty. `kestrel.yaml` needs 80.

## Two sites on one machine

`505b35e0` and `cc54f9fc` alternated on an idle machine of 32 cores without steal, with the unchanged file and the seeds 6401 to 6403, on which nothing was tuned.

| `saturation-two-sites.yaml` | `505b35e0` | `cc54f9fc` |
|---|---|---|
| Longest healthy delay, ms | 1,824; 1,888; **2,311** | 1,221; 1,206; 1,234 |
| Violations | 0; 0; 20 | 0 |
| Deliveries per CPU-second | 12,153; 13,014; 13,576 | 14,860; 15,032; 13,938 |

[An earlier build](../decisions/offer-batches.md) of the same design missed once in three runs, with 5.2 s, while the hypervisor withheld more.

## Six and sixty sites

One run each at `ba30d4ef`, on virtual machines of 8 cores whose processors differ by up to a factor of two. Six sites are `kestrel-saturation.yaml` with a tenth of its sites. **All three runs failed.**

| | Six sites, 18 machines | Six sites, 24 machines | `kestrel-saturation.yaml`, 240 machines |
|---|---|---|---|
| Steal: median, highest | 17%, 42% | 5%, 39% | 9%, 66% |
| Load with steal: median, highest | 0.46, 0.82 | 0.35, 0.62 | 0.29, 0.92 |
| Deliveries; expired | 34,295,000; 0 | The same | 342,846,671; 103,329 |
| Deliveries a second, through the drain; offered | 561,000; 570,000 | 561,000 | 3,924,000; 5,700,000 |
| Acceptance p50 / p99 | 103 ms / 2.3 s | 65 / 114 ms | 180 ms / 36 s |
| Longest healthy delay | 15.7 s | 2.57 s | Never confirmed |
| Violations | 3,992 of P5 | 202 of P5 | 8,928 late messages; 97,839 and 103,329 for the expired deliveries |
| Deliveries per CPU-second | 13,062 | 13,636 | 11,897 |

The 24 machines were those with the least steal in the preceding run of 80. Three of them then lost over 20%.

In the full run every publish was accepted, 99.97% of the deliveries were confirmed, and no receipt, order or limit was wrong. A node got at most 4,306 receipt frames a second, and robots got 1.0005 bytes for each byte of payload.
The cost of a delivery is 10 to 15% above that of six sites. A gateway peaked at 459 MiB, against 154 with six sites.

The violations that the report lists are in sites with a machine that was full through steal: `s03` of the first run (about 90% for 20 s), and `s33` of the last (65% steal). `s00`, one of the six senders' sites,
had a machine with 59% steal, and took 35 s to accept some publishes. Twelve of the 240 machines lost over 40%.

**So the first question is open.** A message's delay is that of its slowest site, and a record keeps no times by site, so these runs cannot show whether the sites on quiet machines met the 2 s. A ledger did carry
25 messages a second to 38,000 targets. The second question was not asked, since a run without the fault already failed. [The third](where-the-time-goes.md#after-parity-and-offer-batches) has its own table.

## What stands in the way

- **The machines.** Among 240, some lose half of their CPU time for tens of seconds. A site needs 8 cores, so it cannot meet 2 s there, and one such site fails the whole run.
- **A starved site needs more than its share.** It should fall behind in proportion, and [it does not](../bugs/full-machine.md).
- **The report** should give the longest delay of each site beside the steal of its machines. Only then can a run on such machines answer the question.

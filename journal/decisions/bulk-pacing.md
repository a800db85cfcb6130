# Bulk data beside closures

## Problem

The worst closures of `site.yaml` fell in the seconds of a patch. The delay window holds the radio's queue near its target, but it keeps
every shared resource full: the radio, the disk and the gateway's loop.

## Options

| Option | Result |
|---|---|
| Delay window only | Simulated `site.yaml`: closure p99 94.6 ms, patch 6.5 s |
| **Half of a leaf's rate, and a quarter of the node's own toward relays, for 1 s after safety data** | 84.0 ms, patch 8.9 s (limit 15 s) |
| The same for every leaf | `slow-radio.yaml` needs 45 of its 60 s at the full rate, so leaves up to 4 Mbit/s are exempt |
| Triggered by any data of the safety class | Feeds between gateways use that class, so the limit never ended. Only data toward leaves counts. |
| Catch-up offers paced too | A returning robot's live messages wait behind them, so only chunks are paced, and not the first 16 KiB of a payload ([catch-up](catch-up.md)) |
| 70% of the rate, seeds 2 to 4 | Closure p99 82.0, 95.1 and 86.0 ms against 83.1, 77.6 and 82.4; patch 6.4 s against 8.2. Half stays. |
| Feedback from closure delay | Not built: each probe for the limit would put its own samples into the p99 |

`TestClosuresOvertakeBulkData` allowed 45% of a fast link to stay unused beside closures, and now allows 55%. A model review accepted that.

## The idle radio

4 MiB to a zone took 4.44 to 4.91 s in the simulator and 4.86 s on real processes, against a target of 4.2 s. An earlier trace
showed that the window was just below what the round trip and the acknowledgement spacing need, and that neither the radio's cap nor its loss mattered.

Each row is the mean and the longest of 12 patches (`kernwick lab sim scenarios/targets/idle-patch.yaml --seed 1` to `4`), in ms.

| Change | Mean | Longest |
|---|---|---|
| None | 4,554 | 4,912 |
| **An acknowledgement for every 3 packets instead of 6, while the window is two thirds full** | 4,264 | 4,408 |
| **The large grant after one window of chunks, instead of four windows** | 4,237 | 4,372 |
| Slow start doubles on every sample below the target | 4,147 | 4,382 |
| **One standby instead of two beside a primary of third rank** | 4,126 | 4,298 |
| Slow start grows by a half on such samples instead | 4,151 | 4,227 |
| **By a quarter** | 4,183 | 4,347 |
| **Overtaken packets hold credit** (for P3, see [credit](credit.md)) | 4,362 | 4,584 |
| That credit counts toward the two thirds | 4,279 | 4,369 |
| Tried on top: an acknowledgement for every 2 packets; for every packet; every 2 with bursts of 4 ms | 4,256; 4,201; 4,243 | 4,335; 4,271; 4,437 |
| **One for every packet only while overtaken packets reduce the window** | 4,207 | 4,315 |
| **Slow start doubles while the relay sends no closures** | 4,149 | 4,238 |

- **Failed:** doubling beside closures raised the closure p99 of `TestSharedRadioKeepsAShortQueue` from 31 to 56 ms. A half gave 45 ms, and a quarter 36 ms.
- **Failed:** denser acknowledgements under heavy jitter reported false losses, and raised the amplification from 1.003 to 1.013. They are now off there.
- The first patch of a simulated run is about 0.1 s slower, because the gateways are still in their start-up period. The others take 4.10 to 4.15 s.
- Real processes (8 gateways, 25 robots) took 4.48 to 4.67 s. A device delayed each read by 4 ms, which lengthened the round trip. Without that
  delay on a saturated link they took 4.41 to 4.47 s, and with the last row 4.24 to 4.38 s.
- `site.yaml`, seeds 2 to 7: closure p99 76.8, 79.7, 77.8, 78.6, 89.9 and 90.8 ms before, and 73.4, 86.4, 77.4, 81.9, 83.9 and 86.8 ms after.
  The later build also has other changes of the same day.

| What remains of 4.12 s | Time |
|---|---|
| Acceptance (0.21 to 0.28 s on real processes) | 0.18 s |
| The offer and the request | 0.03 s |
| Slow start | about 0.09 s |
| The payload, 5% of headers and 1% of losses, at the granted 9.82 Mbit/s | 3.65 s |
| The slowest robot's further losses, a loss in its tail, the sync and the receipt | about 0.17 s |

Acceptance is limited by credit between gateways: a sender gets a sixth of a gateway's rate until its second BLOCKED frame, 250 ms
later. With 10 ms between those frames it took 143 ms, and 154 ms instead of 301 during start-up. That changes the protocol's limit on them, and was not kept.

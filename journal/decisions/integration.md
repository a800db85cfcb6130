# Devices that do not run the Go API

## A C leaf as a test of the specification

The leaf in `examples/c-leaf` was written from `link-protocol.md`, `wire-format.md` and `configuration.md`, with the golden bytes that they
link to, before any Go source of the link, the relay or the inbox was read. Its first run confirmed a closure (65 ms) and 4 MiB (6.5 s, of
which about 2 s under the small first grant). No statement in the documents turned out to be wrong. These were missing or ambiguous; each
guess was then checked against the Go source, and the documents now state it.

| Omission | How the leaf got past it |
|---|---|
| The format of `credentials.pem` was documented nowhere. | Decoded a file that `init` wrote. This was the only real blocker. |
| Messages may have 256 KiB, which no 64 KiB device can hold. No smaller bound was stated. | Derived 512 B plus an eighth of the buffer for an Offer. Only RelayList is unbounded, and is skipped. |
| Whether the datagram header is in the handshake hash | Guessed no |
| The generation of the first GRANT; whether slower retries or a longer reorder window are allowed | Guessed 1, yes, yes |
| Order of frames; whether an ACK omits what lies below its last range | Guessed any; yes |
| Whether a Want's `end` is exclusive; the origin of chunk offsets | Guessed exclusive; the payload |
| How the relay learns what is resolved; what a Gap does to open transfers | Guessed from claims; ends them |
| 256 early offers per sender do not fit a small device, and no way out was stated. | Spools 32 to disk, drops the rest and attaches again |
| Whether a `safety` receipt must use the safety class; whether claims may be forgotten; whether Applied is required | Guessed no, yes, no |
| The characters of a sender, which becomes a file name; what "current" means in Status | Took the rule for names; inferred from the architecture |

Design choices. The 64 KiB count both the advertised window and the program's own buffers, so the leaf advertises 32 KiB: that halves the
inline limit, and five reassembly buffers then need 30 KiB. One reassembly buffer for all classes was rejected, because a partial bulk
message would block a closure. The claims are the only durable state, since a sender's last claim ends at its resolved serial.

## What commits a message that goes to MQTT

A commit both frees storage and reports `applied`, and a PUBACK proves nothing about the robot.

| Option | Result |
|---|---|
| Commit on PUBACK | A false `applied`. Rejected. |
| Commit on the application's acknowledgement | True and lossless, but an unchanged VDA 5050 robot would fill its disk. The default. |
| A node setting that suppresses Applied claims | Claims are ranges that start at the last gap, so changing the setting back would report old messages. Rejected. |
| A release: a commit with a stored serial per sender, after which Applied ranges start | Chosen for `--commit broker`. One more serial in the checkpoint. |

A window of several entries was rejected without a measurement. A consumer that subscribes late sees entry 5 without 4, sequences are not
consecutive so it cannot notice, and a cumulative acknowledgement would then report 4 as applied. One outstanding entry costs a loopback
round trip per message, and one entry that nobody takes blocks the rest, as it does in the Go API.

Copying the node's `ready` and staleness to MQTT would be wrong too: the node is fresh while a closure still waits for the robot. The bridge
advances its own "current" time only at samples in which the node has no uncommitted entry. The node had no such count, and an embedded
robot needs it for the same reason, so `CountUncommitted` was added.

## One binary or two

Stripped linux/amd64 builds with and without the bridge and paho, run alternately on a loaded machine:

| | Without | With |
|---|---|---|
| Binary | 16.79 MB | 17.13 MB |
| CPU of `--version`, median of 150 | 12.00 ms | 11.97 ms |
| Private dirty memory of an idle robot node, median and range of 7 | 2,740 KiB (2,568 to 2,988) | 2,640 KiB (2,180 to 3,024) |

Paho's package initialization takes 0.014 ms and 2.7 KB. The cost is below the noise, so the bridge is a subcommand. It uses the `paho`
package with its own retry loop, not `autopaho`, because a failure of the node must also end the broker connection to trigger the will.

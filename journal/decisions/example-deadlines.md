# Deadlines in the bridge and the examples

**Problem.** A model review found three permissions that outlived their source. Mosquitto restored a retained ready status with no
node running. A paused MQTT consumer read eight old ready statuses from its queue. The C leaf's last line stayed `fresh` during an
`fsync` of 10 s. By reading, the Go robot's `move` and the door's `unlocked` had the same defect: each was a state that only a later
output could withdraw.

| Option | Result |
|---|---|
| Withdraw the permission on exit or from a second thread | Fails under SIGKILL, SIGSTOP and a full pipe |
| MQTT message expiry | Was in use. It follows the broker's wall clock, and ends at the consumer's socket. |
| Repeat "valid for N ms", counted from arrival | Covers silence, but not a queue, or a pause between the check and the write |
| **A deadline in `CLOCK_BOOTTIME`, read before the question** | Chosen. No delay can extend it. The first and third were rejected by reasoning. |

The broker outlives a boot, so MQTT payloads also have the boot ID; a pipe does not. The cost is that the examples need Linux, and that the
consumer shares the kernel. Firmware on another processor has to ask, and count the period from its own request.

The zone state has its own MQTT topic and does not pass the bridge's one outstanding entry, so an unacknowledged patch cannot
delay a closure. The topic is silent until the first state, because an existing consumer may subscribe with a wildcard.

## The C leaf's senders

The leaf had a table of 64 claims and exited at the 65th sender. A larger table only moves the limit, and forgetting a sender would
write its retained messages again. Each sender now has a file. An Attach names 64 senders, and the relay learns the rest from the
claims, which the leaf reads from the directory as its send buffer drains. Static memory is about 94 KiB for any number of senders.

We expected a failed `fsync` followed by a restart to give a false receipt, as it did in the Go node. It does not, at any of the four syncs
of a message: the leaf always writes a new inode, and saves the claim after the payload. It did accept another fleet's directory, and
kept running after its own was deleted.

## Stops under load

Three gateways and the robots ran as processes on loopback of a shared machine. For 50 s each robot got 150 messages/s of 300 B from
ten senders, and another zone changed once a second. A lapsed deadline counts as a stop.

| Robot | Stops, `normal` messages | Stops, `safety` messages |
|---|---|---|
| Go, with the earlier rule "no entry is uncommitted" | 383 in one run | Not run |
| Go, Python, C and MQTT, with zone state | 0 each in two runs | 0 each in one run |

No deadline came closer than 0.99 s.

The door reads the clearance every 100 ms instead of using the client's watch, which yields only changes and so cannot renew a deadline.

# Many senders

**Problem.** Nothing forgets a sender. After 3,600 senders with 63-character names, a robot's Attach exceeded the link's 256 KiB
and it never attached again. Four more limits waited behind that one: 8,192 senders in the inbox, 16,384 unknown senders in a
relay's session, 2 MiB of queued claims after an Attach, and a checkpoint larger than the write buffer.

| Option | Result |
|---|---|
| Raise the relay's message limit | The first guess for robots of the first release. It cannot work: their own link refuses to send the message. |
| Forget idle senders | The relay would repeat a gap for each, and the application's cursor names them anyway. |
| Continue an Attach in further messages | Changes wire format v1. |
| **Omit senders from the Attach** | Chosen. v1 already allows it: the relay offers their messages again, and the device answers with its claims. |

The Attach takes at most 16 KiB, with senders of safety messages first, and then those with the most messages. Claims beyond 32 KiB
follow at an eighth of the device's rate, or when the relay offers a message. Once a checkpoint's senders take 16 KiB, a commit stores only those that changed.
A relay creates a cursor only for a sender that has targeted the device.

| Simulated robot, 10 Mbit/s | Closure confirmed after a pause / a restart | Current after a pause / a restart |
|---|---|---|
| 3,600 senders, each with a retained `safety` message | 95 / 131 ms; before: never | 0.94 / 1.81 s |
| 20,000 senders of `normal` messages | 95 / 139 ms; before: never | 0.16 / 0.41 s |

**Devices that list every sender** can only be kept from learning too many. A relay withholds new senders from them at 15/16 of their
limits, and reports their storage as full. It never withholds a sender with a `safety` message: after the purge, the robot would be current without
that message or its gap. A device that omits senders says so with a zero ID at the end of its Attach. With the first release's binary as the
robot and 3,600 senders, 3,234 were delivered, and a closure after a pause took 94 ms. Without the budget it was still pending after 10 s.

# A copy of a summary kept a robot unready for expired messages

A model tester of recent fixes showed this regression of [K9](k9-unsynced-summary.md) on real processes. Fallback gateways had once served a site, and an operator later expired those `safety` messages.
The site's only gateway and a robot were then wiped while the origin was cut off. The robot stayed unready until the origin returned.

**Cause.** A copy has no feed, so it missed the expiry. The wiped gateway adopted it.

**Fix.** A gateway whose copy names a message asks the linked gateways of that site and of its own for their summaries. They send changed ones once a second.
This also covers a borrowed voter's copy, and a holder that has restarted.

**Cost.** At most one summary a second for each origin on such a link, until it closes. The holder writes each, until its copy names no message.

**Limit.** A holder that is cut off from that site misses an expiry, as a cut-off relay does. So does one whose only path is a gateway without a copy. Such a copy counts until the end of its retention, or until a newer summary arrives.

In the expected failure, no node that the robot can reach has seen the expiry or kept it. They are in the same state as if the message had not expired, and a ready robot would then be K9 again.
So no safe fix exists for that case. This is a model's argument, and no run. Forwarding would help only a holder that has a path, and was not built.

**Test.** `TestSummaryCopyOfAFormerFallbackOmitsAnExpiredMessage`. The tester's script passes.

## Model review

**The proof holds for the expected failure.** The holders are off during the expiry, the one gateway that could have seen it is wiped, and the origin is then cut off. Without the expiry the reachable disks would be the same, and the robot would lack a retained message.
More copies of the newer summary would only need more faults. The proof does not cover a holder that has a path through a gateway without a copy.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed for a holder that is linked to a gateway with a newer summary. Proved for one that reaches none, and `TestSummaryCopyThatMissedAnExpiryDoesNotKeepARobotUnready` is an expected failure. Fixes left to try: forwarding updates through a gateway that has no copy.

# The C leaf was slow for senders beyond the 64th

A model tester of the devices measured 22 files/s for a sender that the Attach omitted, against over 120 for a listed one.

**Cause.** The leaf attaches again whenever its table overflows. After a repeated Attach, a relay let no claim skip offers, because one may predate a loss. So each round offered the whole backlog again.

**Fix.** A claim in the control class follows the Attach on the same stream, so it skips offers. One in the safety class still does not. This is on the relay, so it also helps existing firmware. There is no cost.

Test: `TestOnlyAClaimThatFollowsARepeatedAttachEndsItsOffers`.

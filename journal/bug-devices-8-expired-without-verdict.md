# An expired message without a verdict blocked its sender

A model tester of the devices let a socket decoder crash on one message. After its expiry no gap followed, later messages stayed `pending`, and the zone state was not current.

A relay sent a gap at expiry only for an open transfer, and an inbox never let a gap replace a complete message.

A relay now repeats a sender's offers, once, when the oldest unresolved one is expired in two successive replays. In the inbox, a gap replaces a message for which a decoder was unavailable.
A gap at the instant of every expiry was not built, since it could overtake offers that are merely in flight. The gap comes 2 to 4 s after the expiry.
A Go decoder that never returns still blocks its sender. Tests: `TestExpiredOfferThatStaysUnresolvedBecomesAGap`, `TestGapReplacesAMessageWithoutAVerdict`.

# An expired message without a verdict blocked its sender

A model tester of the devices let a socket decoder crash on one message. After its expiry no gap followed, later messages stayed `pending`, and the zone state was not current.

A relay sent a gap at expiry only for an open transfer, and an inbox never let a gap replace a complete message.

A relay now repeats a sender's offers, once, when the oldest unresolved one is expired in two successive replays. In the inbox, a gap replaces a message for which a decoder was unavailable.
A gap at the instant of every expiry was not built, since it could overtake offers that are merely in flight. The gap comes 2 to 4 s after the expiry.

A model tester of the connectors then showed that only the 8 messages that had been tried were replaced at a time, so 200 held back a closure for 50 s. A gap now also replaces those that wait for a failing decoder.
It replaces the message of a decoder that has run for 30 s, and frees its slot; the goroutine remains. Undecoded messages are kept while nothing waits for them, so a decoder that returns still gets them.

Tests: `TestExpiredOfferThatStaysUnresolvedBecomesAGap`, `TestGapReplacesAMessageWithoutAVerdict`, `TestUnavailableDecoderDelaysOnlyItsSender`, and `internal/device/inbox/verdict_test.go`.

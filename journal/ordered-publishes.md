# Ordered publishes that overlap

## Problem

A sender that needed its order had to wait for each answer: about 250 publishes a second beside the gateway, and 21 over a round trip of 40 ms.

## Design

`after=KEY` names the predecessor. The state machine rejects a publish whose predecessor it lacks, so no gateway, leader or retry can
break the order. Everything else only avoids that rejection: the leader holds a publish until its predecessor is *proposed*, so a whole
chain shares one commit. Holding it until the predecessor is committed would keep one commit for each message.

| Question | Choice |
|---|---|
| Who gives the 412 after 1 s? | The state machine. If the leader did, a copy through another gateway could be accepted after the client had seen the rejection. |
| Does the client skip a rejected message? | No, it stops. A program that restarts and submits its messages again would otherwise get the skipped one accepted behind its successors. |
| Does a client with a 412 wait for the predecessor's answer? | No, it sends again at once. Otherwise the chain would drain at one message per round trip, while those behind it time out again. |
| Is `after` part of the content that a repeated key must match? | No. The client omits it once the predecessor is accepted, and after a restart. |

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

## Measurements

One sender, 1 KiB to one device, three gateways as real processes with 1 ms syncs. Each row has eight runs, and every sequence was checked.
The machine's 32 cores were shared, with a load average of 32 in the best run and up to 149 in the others.

| Path | In flight | Publishes a second |
|---|---|---|
| Local | 1 | 184 to 267 |
| Local | 256 | 4,549 to 9,237 |
| Local | 1,000 | 4,406 to 9,915 |
| 40 ms from client to gateway | 1 | 20 to 21 |
| The same | 256 | 3,051 to 4,878 |
| The same | 1,000 | 4,680 to 9,246 |
| 40 ms from gateway to ledger | 256 | 2,791 to 4,209 |

The target of 10,000 was not reached, and an idle machine was not measured. Over 40 ms, 256 in flight allow at most 6,400. That is still the
default, because a gateway admits no more for a sender of another site. A profile of `BenchmarkPublisher` showed no dominant function.

## On a quiet machine

At `1458918`, with admission control, three runs each, in publishes a second. None was misordered.

| Path | Serial | 256 in flight | 1,000 in flight |
|---|---|---|---|
| Local | 344, 310, 281 | 10,396; 9,744; 8,276 | 11,409; 10,110; 9,106 |
| 40 ms round trip | 22, 22, 21 | 5,166; 5,124; 4,668 | 9,759; 9,652; 7,617 |

# Splitting `Group` and `Link` into parts

`consensus.Group` had 139 methods and `link.Link` had 121. The files were short, but each method could change every field.

## Options

| Option | Result |
|---|---|
| Types that point back to the whole | Not built: every method would still reach every field. |
| An interface for each dependency | Not built: each would have one implementation, and `Link` would pay a dynamic call several times per packet. |
| Concrete parts that point only to earlier parts | Chosen. `newGroup` and `newLink` list all dependencies. |

`Group` now declares 44 methods and `Link` 59.

In `Group`, the transfer of leadership and the batching of appends needed each other, so `isTransferring` became a parameter.
One callback remains: a cold start calls `renewIdentity`. The coordinator and the parts still access some fields of earlier parts directly.

`Link` embeds its parts by value, so a link is still one allocation, and their methods are promoted. It keeps all that calls the
`Handler` or changes the endpoint's tables, because a handler may close the link during the call.

## Evidence that the behaviour is unchanged

- `kernwick lab sim --random --runs 1 --seed N --log debug` prints the same bytes before and after each split, for N from 1 to 30.
- For `Link`, `--log packet` does too, for N from 1 to 12.
- The simulations do not show a snapshot download or a discarded history. The consensus tests cover these, so we also compared the checksum of
  all messages and their times in each of their 122 clusters. All are equal.
- `BenchmarkExchange`, five alternating runs on a busy machine, has no allocation before or after. A chunk took 2.8 to 4.1 µs before and
  2.8 to 4.6 µs after, and a message 3.1 to 4.9 µs and 2.9 to 4.5 µs. That noise would hide a small cost.

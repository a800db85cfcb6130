# A restarted relay fetched its backlog six times

`flat.yaml` missed its 2.5 s, and I had blamed the small windows of a starting relay. A trace of the bytes on each link of one late relay showed otherwise.
It had to fetch 1 MB, but received about 13 MB in 6 s, from six neighbors at once, and changed its parent every 0.7 s.

1. Each digest started a pull from another neighbor, because only a backlog of more than 1,024 records counted as a catch-up.
2. Those pulls, and the records of a parent that was itself loading, carried every payload, also those on the relay's disk.
3. The parent answered polls only after the whole backlog, so it looked slow. Each change of parent started a subscription with payloads again.

| Variant, cumulative | `flat.yaml` simulated, seeds 1 to 8: median and largest delay | Bytes to a restarted relay that holds 2.4 MB |
|---|---|---|
| Before | 4.08, 5.02 s | 463 to 1,113 KB |
| No pull while the first copy makes progress | 2.29, 2.71 s | |
| No payloads through the head at the reset | 1.55, 1.95 s | 331 to 733 KB |
| **Polls are answered during the first copy, without an age for the peer** | 1.55, 1.90 s | 50 to 55 KB |

The longest delay is now mostly that of robots whose relays are killed. A relay that changes its parent during the copy still gets the payloads of the last 1,024 records.

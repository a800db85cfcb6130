# The whole fleet, site by site

## The questions

[Earlier runs](full-load.md#six-and-sixty-sites) kept no times by site, so one machine with steal decided each result. One machine of 32 cores holds two saturated sites. Only more machines can answer these:

1. With six saturated sites (24 machines of 8 cores), do the sites on quiet machines stay below 2 s? Does a site that loses CPU time recover, and does it delay the others? Where does a broadcast's time go?
2. In `kestrel.yaml` (80 machines), what is the closure p99 of local and remote senders when gateways have cores of their own, and why are the slowest closures slow?
3. Does `kestrel-saturation.yaml` (240 machines) confirm 5.7 million deliveries a second, also when a leader's machine is lost at the peak? It runs only after six sites pass.

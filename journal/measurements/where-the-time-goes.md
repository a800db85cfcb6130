# Where the time of a closure goes in the whole fleet

## The question

One machine holds one site of 633 nodes. It cannot show why closure p99 is about 165 ms with 38,000 processes, against 88 ms on `site.yaml`.
Which stage adds that time, are the machines busy or waiting meanwhile, and why are the slowest closures slow? And which stage gives way first
when the rate of closures is four times as high? The fleet needs about 80 machines of 8 cores ([earlier runs](several-machines.md#38000-processes)).

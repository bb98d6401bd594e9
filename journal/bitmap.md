# The dirty bitmap

Date: 2027-01-04. Status: in force.

A 2 TiB disk has 2^29 blocks of 4 KiB: 64 MiB as a flat array, for each view of each disk. The targets were under 1 MiB when
clean, at most 70 MiB when dirty, and 1,000 scattered bits found 100 times faster than by a flat scan, with guests marking
from many threads.

## Measured

`cargo bench -p tidewater-bitmap`, five runs on a 32-core machine that other work shared. The two libraries are behind one
mutex, as they would have to be. Memory is what each reports of itself, without the allocator's overhead (for roaring, its
serialized size). Searches are medians of 51, so caches are warm. Marks are single, uniformly random bits.

| | MiB clean | 1,000 bits | a tenth dirty | all set | find 1,000 | million marks/s, 1 thread | 8 threads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **tree, a lock per leaf** | 0.004 | 0.61 | 65.6 | 0.51 | 27-28 µs | 6.4-7.0 | 6.0-14.0 |
| tree, lock-free | 0.004 | 4.11 | 65.3 | 65.3 | 8-12 µs | 10.3-13.2 | 11.6-15.9 |
| roaring | 0.000 | 0.01 | 64.1 | 0.11 | 4-6 µs | 3.4-3.9 | 0.4-0.5 |
| fixedbitset (the flat scan) | 64 | 64 | 64 | 64 | 7.5-11.9 ms | 22-34 | 4.9-6.9 |

All three targets are met; the search was 276 to 437 times faster than the flat scan. The fastest flat scan seen in any
run, 6.0 ms, would make it about 210.

## Why the tree with locks

A guest at 300 MB/s makes 73,000 marks a second, so speed alone rules out none of the four. Roaring is smaller and searches
faster, but it needs a lock on the whole disk, under which eight threads did an eighth of what one did.

The lock-free tree (marking and searching only; it is in the benchmark at c697fd6) is faster, and lost for two reasons:

- It cannot free a leaf, since a marker may be inside it, short of epoch-based reclamation. A standby's bitmap lives for
  months and is nearly always almost clean, but would grow to 65 MiB and stay there.
- A taker that empties a word must clear the summary bit, look again, and perhaps put it back. In between, a search can miss a
  mark whose write has been acknowledged, and an empty search is how a mirror learns that it has caught up. (This is by
  argument: taking was not built.)

With locks, each summary bit has one guardian, a search never misses a bit that stays set, and there is no `unsafe`. A lock
covers 128 MiB of disk. The one word that all markers share is the count.

## What failed

The first version (82b7b7e) allocated a leaf for its first bit, and searched in 91 µs, 106 times the flat scan. The guess was
that locking each leaf twice was the cost. Locking once (694d14c) gave 56 to 81 µs, and one run in six missed the target, at 78
times. Reaching into 1,000 separate 4 KiB leaves cost as much again. Now a leaf that holds a single run keeps it beside its lock,
which also covers "clear", "full" and a sequential writer, and took 1,000 scattered bits from 4.2 MiB to 0.6.

## Limits

A search loads one word for every 512 GiB of clean disk. Branches, 0.5 MiB in all for 2 TiB, are never freed. Races are
tested with real threads, not with loom.

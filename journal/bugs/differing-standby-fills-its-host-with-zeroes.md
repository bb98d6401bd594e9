# A standby that differed filled its host with zeroes

**Found by** independent testing of the core.

**How it showed.** While a differing standby was down, its guest trimmed 2 GiB of holes and wrote 4 MiB there. The catch-up kept 277 MiB of zeroes in `replaced-*.raw`, which filled the host, and the standby never caught up.

**Cause.** Such a standby keeps each block that a catch-up replaces, and `copy_to` wrote its holes out as data.

**Fix.** Zeroes stay holes in that file, unless they replace an earlier version. The list beside it already names their ranges. This has no cost.

**Test.** `kept_zeroes_take_no_space` in `crates/volume/tests/replaced_blocks.rs`.

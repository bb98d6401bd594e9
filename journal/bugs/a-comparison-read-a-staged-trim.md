# A comparison read all of a staged trim

**Found by** torture's mix of failovers, with seed 3798800865.

**How it showed.** The standby of a sparse disk of 2 TiB was catching up after a power cut, and took nothing for about 45 s. A move to it stayed queued.

**Cause.** This is inferred from the logs and the code. A comparison with zeroes reads whatever an unfinished catch-up has staged, and the log counts a trim of holes as staged. Such comparisons became common once holes were compared too, and a standby was compared before its replacement.

**Fix.** The log offers only its first block. Reading that moves the catch-up to the spill, as it always did, and the spill lists no trim of a hole.

**Test.** `a_trim_of_holes_is_not_listed_for_reading`, in the simulation.

**Cost.** Nothing new. A comparison still moves an unfinished catch-up to the spill.

# A thick clone on Btrfs kept its holes, and its growth never ended

Date: 2027-01-10. Status: fixed.

**How it showed.** `disk provision --thick` of a clone exited 3, and a later `disk resize` waited for ever, with no alert.

**Cause.** Btrfs cannot unshare blocks, and the agent took that answer to mean that it had no `fallocate`. It then gave up without saying so, and the controller waited for blocks that nobody was taking.

**Fix.** The holes are allocated where blocks cannot be unshared. A copy that has got all it ever will says so in its report, and both commands then end. That covers file systems which really lack `fallocate`.

**Test.** `drives/thick_disk_gets_no_blocks.py` with `btrfs` and with `ext2`.

**Cost.** None. On Btrfs the shared blocks stay shared, so their first overwrite still needs space.

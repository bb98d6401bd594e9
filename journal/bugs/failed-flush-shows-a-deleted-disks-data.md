# A failed flush showed a deleted disk's data

Date: 2027-01-09. Status: fixed. Found by independent testing of the core.

A drive with ext4 failed one flush and dropped its cache. The guest reconnected, and read 16 MiB of another tenant's deleted disk where its unflushed writes had been. Its sync standby got those bytes too.

The file system had given the image new blocks, and the drive had never written them. The agent opened the copy anew, and trusted what the image held.

Each file of unchecksummed data now [lists its new blocks](../new-blocks.md) until they are synced, and answers no read once the drive may have dropped one. That covers images, a standby's spill, and the blocks that are saved for a backup or a clone.
An image's listed writes are undone when its copy is closed, or when it is next opened after a kill. A clone that shares unsynced blocks now fails with them. The logs needed no change, because their records have salts and checksums.

The test is `crates/volume/tests/failed_flushes.rs`. The design's entry has the costs, and what remains.

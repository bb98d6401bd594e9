# The move of a snapshot sent trimmed holes as data

**Found by** a model, testing limits.

**How it showed.** A disk with 16 MiB of data sent gigabytes of zeroes while its guest trimmed free space, and said that nothing was left.

**Cause.** A snapshot is also sent in every block that the replica may still lack, and each of those was read and sent whole.

**Fix.** A hole in both the image and the snapshot is not read, and it goes as one run, as do other zeroes. It cannot be left out, because the replica may still have data there. The estimate still leaves out the blocks with data, which are at most what the stream had left to send.

**Test.** `moves/move_of_a_snapshot_sends_trimmed_holes_as_data.py`.

**Cost.** None.

# The test of a replay got the same file system back

Date: 2027-01-10. Status: fixed.

`a_failed_flush_undoes_only_the_unsynced_writes_to_holes` failed now and then beside other tests. It unmounts a stopped file system, mounts it again, and expects the copy to open.

A process that makes a mount namespace takes a copy of every mount, and many stories do. If one did so while the test's file system was mounted, that stayed in the kernel, and the second mount got
the same, stopped one. The product was right to refuse it with `DriveFailedFlush`. The test passed eight times of eight alone, and failed at once beside a loop of `unshare -m sleep 1.5`.

The two tests that replay a file system now mount it in a namespace of their own, which nobody copies. What they do and assert is unchanged. Nothing changes in the product.

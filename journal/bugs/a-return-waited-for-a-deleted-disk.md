# A return waited for ever for a deleted disk

Date: 2027-01-08. Status: fixed. Found by torture, with `--mix rollbacks --endings` and seed 402641254.

A disk was lost while a return was bringing it back, and was then deleted. Its record stayed, because two of its copies were kept. The return listed the disk as blocked, since "the disk has been deleted", and never ended.
It needs no rollback: the copy of a disk that is deleted while its host is down is kept too.

An evacuation asked `may_have_copy`, which leaves out deleted disks and those of which no copy exists. A return and a put had their own test, with only the second half. All three now ask the same function.

The test is `a_return_does_not_wait_for_a_deleted_disk_whose_copy_is_kept`.

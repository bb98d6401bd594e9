# A kill in a mount namespace lost acknowledged writes

Date: 2027-01-09. Status: fixed. Found by independent testing of the core.

An agent in a container, or under `PrivateTmp`, lost its unflushed writes at each kill and disconnected its guests. The write buffer was tied to a mount's number, which is new in each namespace.

A copy now [knows its file system by the superblock](../witness.md#the-mount). That also lets an agent tell a crash from a power cut before Linux 6.8, though no such kernel was tried.

The test is `a_file_system_keeps_its_number_in_a_new_namespace_but_not_once_it_is_mounted_anew`. Each copy has one more file of 8 KiB in `/dev/shm`.

## Cost

Each open copy has [a witness](../witness.md), which takes 8 KiB of shared memory.

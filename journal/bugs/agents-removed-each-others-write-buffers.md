# Agents removed each other's write buffers

Date: 2027-01-09. Status: fixed. Found by the review of the last release.

An agent removed each unused file in `/dev/shm` whose copy it had not seen for five minutes. If agents shared `/dev/shm` but not their mounts, one that had been killed lost its unflushed writes.

Each file now names the directories above its copy. It is removed only by an agent that sees the very directory from which the copy is missing. The files of a drive that is unmounted for good therefore stay until the next boot.

The test is `the_file_of_an_agent_that_sees_other_directories_is_kept`.

## Cost

The files of a drive that is unmounted for good take memory until the next boot.

# A kill left a busy drive shut down until a reboot

Date: 2027-01-10. Status: fixed. It was never released.

**How it showed.** An agent without io_uring was killed during a sync that succeeded, as any busy agent can be before Linux 6.5. A shell had its working directory on that drive, or a container had the drive in mounts of its own.
All of the drive's disks then stayed down until a reboot, although nothing had failed. The manual says that the agent goes on where a doubted drive cannot be replayed.

**Cause.** The replayer treated a doubt like a failure. It shut the file system down first, and only then learnt that it could not be unmounted.

**Fix.** For a doubt the order is reversed. An ordinary unmount would empty the journal, so the replayer first holds the file system through a mount that is attached nowhere (`open_tree`).
It then unmounts the visible one, and looks for the device in the mounts of every process. Only if both succeed does it shut the file system down. Otherwise that stays mounted, and the next agent goes on.
Doubts also no longer count towards the five replays of an hour, since five kills would have left the next real failure without one.

**Test.** `durability/kill_leaves_a_busy_drive_shut_down.py`, and `drives/replay_of_a_second_drive.py unknown` for a flush that did fail.

**Cost.** Guests wait up to 10 s longer after such a kill if the drive is busy. A mount namespace that has no process is not seen, and still leaves the drive shut down.

# Several drives for one agent

Date: 2027-01-05. Status: in force.

**Problem.** A host has several drives, and one of them is often slower than a 25 Gb/s link. An agent had one directory, one reserve and one
limit on copying. Giving it more is easy. The hard part is that a roll call takes a host's report as a complete list of its copies, and a host
that starts without one of its drives would report too few.

## What a host says while a drive is missing

A copy keeps all its files on one drive, including those that tell a reboot from a restart. So a drive that comes back old needs nothing new: its
copies are in doubt, and those on the other drives are not. The options differ in what happens when a drive is not there at all.

| option | why not |
| --- | --- |
| one agent for each drive | It works today, but the agents share no link budget, and an evacuation must name them all. |
| refuse to start | It is safe, but one dead drive stops every guest of the host at its next reboot. |
| take the drive for empty | A drive that is only unmounted would count as the one loss that the promises allow. With a real rollback elsewhere, an old owner would serve. |
| count the host as silent in roll calls | After a power failure, every disk of the fleet would wait for every dead drive. |
| **list each drive's copies under `--data`** (kept) | It costs one small file and two more syncs for each new copy. |

The copies of a missing drive are reported as present and unreadable. Roll calls had that state already, for a copy that cannot be opened, and their
model covers it. So only the disks that had a copy on the drive wait. One rule changed there: a registry that has gone back to a disk's creation no longer
creates the disk anew while some copy of it is unreadable.

The index can be lost too. So while any drive is missing, a copy that a record names and the host cannot find is unreadable as well, and a replica that a controller has seen
with data is not made again. The controller applies the same rule itself, because a host is not shown the records that are being settled.

A drive can also hang after it has been attached, while its copies are being opened. The first report used to wait for every copy, so the host stayed silent and none of its disks
started. A test found this when its fault happened to begin a moment early. A host with several drives now waits at most 10 s, and then reports the remaining copies as still being opened.
Only their own disks wait for them. [Every host now does this](bugs/history-5-hung-import-keeps-host-down.md), because an imported volume can hang too.

## How a drive is known to be missing

Each drive has a label with the host's name, the drive's id, and a list of all the host's drives. The registry has that list too. Lists are only merged, and retirement is final, so no
version numbers are needed and any one survivor is enough. `--data` is a drive like the others. It gets its label when the first `--drive` is given, so a host with
only `--data` has no new file.

An empty directory may be a new drive or a bare mount point. A command that formats drives would tell them apart, but is one more step for every host. Instead a
directory becomes a drive only once the registry has been heard, and while no drive is missing. The first use of a path that was never mounted is not caught, unless it
is a directory below the mount point, which the guide recommends.

The price is that a host whose storage was really emptied needs one `host retire-drive` for each drive, where a host with only `--data` needs nothing.

## Placement

The controller chooses the drive, because only it knows how much a disk holds and what else is queued for the host. If the agent took the emptiest drive, disks of 5, 5 and
10 TB would not fit on two drives of 10. The choice is not stored: a short search repeats it for each set of orders (`planner/drives.rs`). It prefers an old image of the disk,
then the drive that is receiving the fewest copies, and then the emptiest.

Each source drive gets two admitted moves. [A move that waits costs nothing](admission.md#a-move-that-waits-costs-nothing), so the agent can be left to find out whether the
link has room for them. It starts one more about every third of a second, or every 2 s behind large disks, for as long as there is room.

## Not done

- No throughput has been measured with several drives. The tests show only that a second drive empties while the first is slow.
- A disk cannot move between two drives of one host.
- Two directories on one file system count its free space twice. Two partitions of one device each get a limit on copying.
- A source does not know which drive of its destination a stream goes to. Streams to a host with several drives therefore never give way to each other there.
- If the index is lost, a drive is missing, and the registry has also forgotten a copy on that drive, nothing knows of that copy until the drive returns. It is then
  treated like any copy that turns up late. The copies under `--data` itself are in no index.

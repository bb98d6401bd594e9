# Checking "one guest at a time" under faults

Date: 2027-01-04, extended on 2027-01-05. Status: in force.

## The problem

The torture rig used only plain exports, so nothing tested a fence while disks moved and nodes failed at random. The checker
had to be written from the interface and `docs/guests.md`, and it had to cope with commands whose outcome is unknown.

## What the checker knows

There were three options.

1. **Believe `disk show`.** It lists the attached and the fenced hosts. But it shows the registry, and the promise is about what the
   owner does. A product that forgot a fence everywhere would pass.
2. **Search for an order of the commands and writes that a model allows,** as a linearizability checker does. A run of 150 s on three
   clusters has over 500,000 writes, and a failed search does not say which of them was wrong.
3. **Work out only what is certain.** A fence is certain once `--force` has exited 0, or a later attachment's write has been
   acknowledged. An attachment is certainly live from when it was made or forced until anything that could end it was sent. The disk is
   certainly attached until a detach that may have been the last. Every request and every sector read is then compared with those times.

We chose the third. Its evidence is one request and one fence. Its cost is that an unknown outcome suspends the checks for wrongful
refusals for 20 s. The checks of proved fences are never suspended. The checker uses an attachment's number only as a name, and takes
the order of attachments from the commands and the writes.

A newcomer's first write makes the fence, so that write is sent before the fence is certain. Comparing times alone would let an old
write land over it. So every write of a successor counts as later than every write of the attachment that it replaced.

One disk in three has rivals. The others still test plain exports, which an attached disk mostly refuses.

## Second boots

A newcomer is fenced instead if the other guest has written since it first read beyond the disk's first 4 KiB. The checker again keeps two answers apart. The newcomer *must* be
fenced if such a read had been answered before a write of the other guest was sent, and that write was acknowledged. It *may* be fenced if the two could have happened in that order.
Random guests are nearly always second boots, so a third of them now imitate a migration, and read only while the other guests are stopped.

The checker used to assume that a host has one attachment at most, so that a new one fences the old. The interface never said so, and a VM that migrates back needs two. A new
attachment on the same host now fences the old one under the same rules as one on any other host.

## What it found

- **`disk attach --force` exited 1 after it had fenced the running guest.** The new host's device had failed, so it could not make the
  socket. A script would have believed that the old guest carried on. The first run, of 45 s, found this. The command now exits 3.
- **A command that outlives the registry can exit 1 although it took effect.** This happened twice in a run with nine replaced registries.
  The first try was committed, the hosts heard of it, and the retry met an empty registry that knew neither the request nor the host. The
  checker had wrongly assumed that every refusal is final. Verdicts are stored in the registry and are lost with it. The client could
  call every refused retry unknown, but that would give up the definite answer after each ordinary election. So `docs/registry.md` states the
  limit, and the checker treats a refusal during a restore as an unknown outcome.
- **A repeated `disk detach` could be refused after its first try had succeeded,** because it looked for guests before it looked for the
  stored verdict. We found this by reading, while tracing the previous case.
- **`disk attach --migrating` could exit 0 while plain exports still wrote.** It never waited for the owner, even if the owner had not
  heard of the first attachment either. We found this by reading too. It now waits until the owner has confirmed which guest writes.

With `lab/mutants/no-guest-fence.patch`, an ordinary run recorded its first breach 0.7 s after it began.

## What failed

At first only the attachments' guests left a host that was being detached. Plain `follow/` guests also keep a host from being detached,
and each such refusal takes 5 s, so a run of 150 s on three clusters made only 13 detaches. Now all honest guests leave.

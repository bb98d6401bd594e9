# The proved limits

2027-01-08. In force.

Fixing defects one by one had stopped converging: the open ones went from 32 to 36 to 45, and 25 of those were the rest of an earlier one.
Some cannot be fixed at all, and each further patch of them brought new defects. So `lab/defects/defects.toml` has a third state, `limit`, which must name its argument here.
Their stories stay, and `scripts/defects --limits` runs them. Nobody should patch these again without refuting the argument.

Most of the arguments about rollbacks have one form. Beside the faulty history there is a *harmless twin*, in which the machine merely lost power at the moment of the snapshot.
If every party that can be heard is in the same state in both, any rule does the same in both. P79 demands that the twin goes on with no operator, so the faulty history goes on too.
The ways out are a sync standby, which makes each acknowledgement wait for a second machine, or an operator's word after every reboot.

## A layer that loses its end together with the power

A drive confirms a flush of a layer's newest blocks, the image overwrites those blocks, the drive then loses what it had confirmed, and the power fails within two seconds. The snapshot shows the new data in those blocks.
The harmless twin is a power cut before that batch, whose guest had written the very data that the blocks held. Both have the same layer, the same list, the same image and the same log, and the witness has gone with the power.
Only a second durable write between the layer's flush and the image's write could tell them apart. It would double the flushes of every batch, and rest on the same drive that has just lost a confirmed write.
[The log's stamps](../docs/design-storage.md#the-log) leave the same gap. Without a power cut the witness notices such a loss, and after two seconds the list does.

## A drive that drops a confirmed write to the log

A drive confirms a commit's record, keeps the old contents, and loses power before the record's receipt. In the harmless twin the power fails just before that record is written, and the flush is never answered.
Both drives hold the same bytes, and the twin must open, so the other does too. A commit that waits for more writes only moves this: the drive then drops all of them, and the twin's power fails before the first.
Only a witness elsewhere closes it, which a sync standby is. A receipt before each answer would still catch a drive that drops just one of the two writes, [at half the rate of commits](one-flush.md). Nobody else has checked this proof yet.

## An older key whose number nobody has

etcd refuses a certificate only by its serial number. Version 11 took that from a hash of the key or at random, so no list can hold a key of which no record is left.
etcd's own users, which are names, [were tried](barred-names.md#keeping-a-key-with-no-record-out-of-etcd). They stopped the key's writes, but it kept its open watch and was admitted at the port for peers.
This is a failed attempt and no proof: a guard that ends TLS itself, on both ports, was not tried. The way out is a new authority, and the command says that etcd still admits such a key.

## A power cut hides damage in open blocks

In the harmless twin the guest wrote those very bytes to the block, and the power failed after they had landed. If nothing was made durable for that write beforehand, the drive holds the same in both histories, and the twin's block must be readable.
So a block can be checked only if something durable says that nobody was writing it. The way out is a sync before each write to a block that has a checksum. A disk with a replica has that, for each batch, so only its last 2 s of writes are unchecked.
A lone disk pays one sync for a whole region instead. That part is a trade and no proof, and [checksums.md](checksums.md#the-options) has its options.

## An older image that is written without truncation

`dd conv=notrunc` changes only the image's bytes and its time, and so does a guest's write. [A seal](provenance.md) catches the programs that truncate, and after a kill [shared memory has every checksum](bugs/older-image-written-without-truncation.md). What is left is a crash that takes that memory along.

Take a block that is open. In one history the guest writes 2, flushes, writes 3 and flushes. The power fails, and `dd` puts 2 back. In the harmless twin the guest writes 2 again after the second flush, that write lands, and the power fails.
Nothing was made durable for that third write, because the block was open, so every file has the same bytes in both histories. Only the image's time differs, and the twin has the same one if its clock was ahead before the cut.
The twin's block must be served, or a power cut would cost sound blocks. Nor may the disk wait because of that time, since no promise depends on a clock (P79, P10). So the other is served too. Logging the checksums at each flush would not help, since the twin logs the same. The way out is a sync before each write.

The closed blocks still fail their checksums, and a sample of the last flushed writes usually has the copy quarantined. A kill counts as a power cut here if `/dev/shm` was full, or if the agent cannot tell that its drive has kept its cache.

## History 1

TCP gives the agent no name for the process behind a connection. A proxy that is alive and delivers a dead guest's write late looks exactly like a live guest that has just made it. A Unix socket names the process, and a new attachment has another export, so neither has the problem.

## Review 783

Saved memory is accepted only if it names its run, and libvirt lets the hook add that name to a booted domain only after the boot. Memory without a name could be from any run, so refusing it is the safe choice. Such a guest has done no work yet. Stamping from the hook [was tried, and failed](bugs/review-783-save-just-after-a-boot.md).

## Review 411

libvirt resumes both guests by itself in this case, and no hook can veto that. Only one of them has the disks.
The hook is not shown `--suspend`, so it could only refuse every migration by hand, including the safe ones. The manual promises those, so that was not built.
Nothing tells the service of the guest before it runs, and [a `virsh suspend` that was kept waiting](bugs/review-410-moved-vm-runs-on-both-hosts.md) took effect only afterwards. So the service pauses that guest once it has seen it without its disks, [with or without a controller](bugs/guest-without-disks-runs-while-no-controller-answers.md).

## History 9

The registry decides which guest has a disk, because that must be decided exactly once. Letting the two hosts decide alone would give two writers after a partition.

## Ownership 23

The harmless twin is a history in which the writes were never made. Only the host, which has gone back, and the memory of the leader, which has restarted, knew of them.

## Review 123

The harmless twin is a power cut before the flush. The destination has the bytes in both histories, and nobody who is left knows that they were flushed. A checksum of every write in the intent log would allow a blind repair, but every write would pay for a window of one second.

## Review 62

The harmless twin is a history in which the other host never joined. Nobody who can be heard has ever known of it. A registry on three machines does not go back with one of them.

## Review 696

The harmless twin is a reboot of the original. The clone says all that the original would, and the original is silent. Only a lease could tell them apart, and guests would then stop whenever the controllers do.

## An owner that is cut off from everything

An owner hears neither a controller nor its asynchronous standby, and an operator accepts the loss of its writes. In the harmless twin, the controllers and the standby are down. The owner receives the same in both, which is nothing,
and P81 demands that the twin's guest runs on. So the owner confirms writes in both, for any length of time. The other side cannot help, since nothing that it sends arrives.

Waiting before the start would help only if the owner stopped by itself after a time. That is a lease, which gives up P81 and makes a promise depend on clocks. The other ways out exist: a sync standby, or the operator's word that the host is off.

## Review 120

The harmless twin is a move that nobody aborted, because only the store knew. The move that completes is still byte-identical.

This and the next are open again. Their twins hold only because the command exits 0 before any other machine has stored its outcome, and it could exit 3 until one has. That has not been built. It needs a witness on a host that has
no part in the disk, since the source of an aborted move is often dead, and a deleted disk may have no other copy. A list of outcomes would overflow. The witness could store just the registry's revision, which shows that the registry has gone back.
The leader would then forget every move, as after `registry restore`, and every disk whose only copy has rebooted with it would wait.

## Review 121

The harmless twin is a disk that nobody deleted. Both parties that knew have gone back.

## Review 180

The harmless twin is a history in which the final figures had not been stored or shown yet.

## Review 561

Such a host says exactly what its clone would, so this is review 696 from the other side. Refusing it costs an operator's step, and accepting it could give two writers.

## Review 42

The drive reports the loss once, and the kernel tells only the program that asked for that flush. Experiments found no trace that the agent could read afterwards.

## A dropped cache

A [replay](failed-flushes.md) restores what a drive has dropped only while the journal still has it. The kernel takes a dropped write of metadata for done, and frees its part of the journal when it likes.
That can come before the shutdown, which follows the failure by milliseconds with the replayer, and by as long as the operator takes without it. No call reports the loss afterwards: `syncfs` and fanotify said nothing on ext4.
The failure may also go to [another program](#review-42), or to a killed agent on a kernel that cannot record it. So only a drive without a volatile cache is wholly safe.

## Review 100

A guest that writes to an overlay looks like an idle one from the disk, and Tidewater never confirmed those writes. The only cure is never to restart a VM on NBD after a failover, which was first thought to cost more than it saves. That is [now the rule](bugs/failover-starts-a-vm-below-its-overlay.md).

## Review 160

Btrfs frees no block that a snapshot still refers to, so deleting the reserve gives no room, and Tidewater may not delete an operator's snapshot.

## Review 430

QEMU 7.2 does not set a vhost-user device up again if it has reconnected while paused. A server cannot ask it to.
The hook could refuse that QEMU. But it is Debian 12's own, which the manual supports, and its VMs would stop booting after an upgrade. So that was not built.

## Review 961

This is [fixed](bugs/review-961-fenced-guest-migrates-without-from.md), by refusing the twin too.
The harmless twin is the holder's own migration while a fenced process lives on, which scripts are allowed. The commands are the same in both, and on NBD so is everything that reaches an agent, since a migration's stream goes from one hypervisor to the other.
On vhost-user the agent sees the memory, and [refuses it](bugs/review-960-fenced-memory-passes-for-the-holders.md) unless an agent of version 9 has stopped it during the upgrade, and so has left no mark. Even there the handover cannot be refused, because a paused guest shows its memory only afterwards.

## Review 962

The harmless twin is a migration whose last step came after that write. A handover is the only word that Tidewater has on when the memory was taken. On NBD the destination shows nothing of its memory, and on vhost-user the mark would have to be renewed in it after it has left, or else change with every request.

## Review 963

The harmless twin is a boot. NBD carries requests and nothing else, and a guest that has booted may make the same ones. The rules that guessed from their pattern are what [handovers](handover.md) replaced.

## Outdated memory under a later name

The harmless twin is the restore of the memory that was saved last, under that same name. NBD carries nothing of a guest's memory. So the controller gets the same command in both, and the agent the same connection, and the outdated guest may make the same requests as the sound one.

## Waking looks like booting

The harmful twin is a guest that suspends to RAM after the loss and wakes. If no firmware opens a disk, both reset the device, start the same driver, and may make the same requests. So any rule gives both the same answer, and only failing the boot loses nothing.

That proves nothing about a guest which had flushed everything, because such a guest has lost nothing whether it wakes or boots. It [is served](bugs/flushed-guest-gets-errors-after-its-reboot.md), unless its agent has restarted since its last flush, or it has had an error before its reset. That remainder is a trade, and is not proved.

## Review 965

The harmless twin is one client that opens a second connection, as NBD allows. TCP names no process, as in history 1. A VM at another address [is kept out](bugs/two-machines-share-an-attachment.md).

## Review 966

The harmless twin is a guest that was killed while it was idle, and has been booted again. An agent of version 9 did not note its process, and an idle client of NBD has no connection. Refusing every new process would stop that sound boot, with nothing to end the wait. That was no proof, and it is [fixed](bugs/review-966-second-boot-displaces-a-guest-without-a-run.md).

# Reports that had no cause

Date: 2027-01-09. The attempts were made at loads of 50 to 380, on 32 cores.

| report | attempt | outcome |
| --- | --- | --- |
| [All 64 of QEMU's reads hung](bugs/review-1310-guest-on-tcp-did-not-reconnect.md) from an agent's 246th kill on. | qemu-storage-daemon had 64 connections to one disk through an agent that was killed 400 times. Each was read after every kill. | **Not repeated.** The longest wait was 8.5 s, and the owner kept 265 descriptors. |
| [A paused controller vanished](promise-checks.md#a-paused-controller-that-vanished). | Two storms of 150 s made ten pauses and seven power cuts. The scripts were searched for commands that kill by name. | **Not repeated.** There is no such command, and the storm signals only its own children. The sender is still unknown. |
| [Torture recovered late](campaigns.md) with the seeds 2350291754 and 1514695640. | The first was run with VMs for 240 s and 93 faults, and the second with the usual mix for 420 s and 156 faults. | **Not repeated,** although the load reached 178. A seed fixes no timing, so overload is neither shown nor ruled out. |
| [A failover to eight asynchronous standbys was refused](races-in-tests.md#what-remains). | The standbys' host was paused before the failover of a live host. | **Repeated.** After a pause of 1 s, five of eight disks were refused, and after 3 s all. With no pause beforehand none was. The owner went on serving, and the refusal says so. |
| An NBD handshake through a third host was closed. | The controller was paused while that host looked a new disk up. | **Repeated.** The handshake is refused after 2.5 s if the pause lasts 4 s or more, and is served if it lasts 1 s. |
| [A fleet counted 11 broken promises](controller-cost.md). | Four runs of 100 or 150 light agents all ran out of time, with no breach so far. | **Not repeated, and the attempt shows little.** Without a power cut or stored data, the only breach that the rig counts is a move that started over. Why those moves did is still inferred. |
| [`torture --upgrade-from` reported a second writer](promise-checks.md#a-second-writer-that-was-none). | It lost the registry during an upgrade from 805ffc35, with the seed 1800422329. | **Its trigger was repeated,** three times, but showed as `NoRecovery`. A new controller gives an empty registry its own version, and an older agent is then turned away. Torture now starts the older controllers first, as the runbook says, and the same seed passed with four such losses. The product still depends on that step. |
| [libvirt set a false mark of a bypass](bugs/review-990-starts-that-hang-on-a-destination.md). | A VM was restored, defined again and destroyed, at once or within seconds. It was adopted in four runs and on plain NBD in two. One run of each was on 805ffc35. | **Not repeated.** By reading, `note_unseen_change` marks a disk that was watched at the start and is not at the stop, if the definition was stored in between. So the edit probably has to change the disk's export, which these did not. The false reason for a refusal, which was reported with it, was not tried. |

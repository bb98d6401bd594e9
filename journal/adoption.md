# Adopting a running domain

Date: 2027-01-05. Status: in force.

## The problem

A fleet that takes up Tidewater has its VMs on qcow2 files and logical volumes, and cannot restart them all. A trial showed that `virsh blockcopy --pivot` can move a running domain onto an NBD
export. But that left three things to the operator: an NBD socket that the agent had only with a flag, a stored definition that did not end on vhost-user, and the question of what a crash in the middle does.

## Which disk does the next boot use?

The switch changes two things, the running QEMU and the stored definition, and no call changes both at once. libvirt 9.0 and 11.3 both rewrite the stored definition by themselves after a pivot, which the
trial had missed and we had therefore not expected. They do so only after QEMU has switched, though, and as far as we know they do not sync the directory afterwards.

| option | what a power cut can do |
| --- | --- |
| Pivot, and then store the definition | The guest flushes writes to the copy, and then boots from the original. Those writes are lost, and nothing says so. |
| Store the definition, and then pivot | By QEMU's source, a mirror passes flushes only to the original. And if the mirror fails in between, the next boot uses a copy that has stopped following. |
| Leave a mark that makes the hook refuse the boot | After the cut nobody knows whether the pivot happened, so an operator would have to guess. |
| **Pause the guest, pivot, store the definition, sync, and resume** | Nothing. While the two disagree the guest is paused, and the disks are equal. |

We took the last. By hand, the suspend and the pivot together took 81 ms with libvirt 11.3 and 82 ms with 9.0, on a busy machine. Storing the definition and resuming are four more commands. A live migration pauses a guest too.

The price is that a service which dies at that moment leaves the guest paused. So the pause is noted in the running domain's metadata, which vanishes with that QEMU and needs no file of ours. The service looks for
such notes when it starts, without waiting for a controller. If the definition cannot be stored, the guest stays paused. To make that rare, `virsh domxml-to-native` validates the new definition first.

## Smaller choices

- **One disk at a time.** A VM with one disk on Tidewater and one on a file is consistent, because both honour flushes. Switching all at once would keep every mirror going until the slowest copy had ended.
- **A socket for each attached disk.** The agent's `--nbd-socket` opens every disk on the host, so turning it on by default would have let any QEMU read them all. `DISK.nbd` opens only one attachment.
- **The controller creates the disks.** A host's certificate gains no new right, and the entry lists the disks by id. So an adoption never overwrites a disk that merely has the right name.
- **Refuse what the next boot would change.** libvirt allows no `<serial>` on vhost-user, and a guest may mount by it. Dropping it silently would show only at a boot months later.

## A copy that could not be stopped

The export's name is refused once its disk may have lost writes, which we expected to end the copy. A test cut the power of the disk's owner during a copy, and the guest hung instead, although it still ran on its original.
QEMU treats a refusal like any failed connection, and keeps trying for the whole reconnect delay of ten minutes. The guest's mirrored writes wait meanwhile, and so do `virsh suspend` and `virsh blockjob --abort`.
So having the service abort the copy, our first fix, did nothing. A shorter delay would have given an adopted guest errors during a slow restart of the agent.

Now `DISK.nbd` accepts such a name and fails every request, so QEMU ends the copy at once. The service also flushes the copy on a connection of its own before it pauses the guest.

## What a reader found

- The registry's definition follows the host's some seconds later, or not at all while the controllers are down. A failover in between would have started the VM from an original on shared storage.
  The adoption now notes which of its disks that definition has named, and a restart waits for an operator unless it has named them all. A disk that was only hot-plugged is never named,
  so such a VM needs an operator until its next boot.
- Continuing a failed adoption reused its disks by their targets. If `vda` had been switched and was later given a new file, the new file would have been copied over the guest's data.
- A VM that was taken out of Tidewater kept its old definition in the registry. A failover would have started it from the old disks, and destroyed the real domain when its host returned.

## What was run

`lab/hypervisors` stands a script in for `virsh`, which hangs after a chosen command. The tests use it to kill the service, and to cut the host's power, after each of the five commands of a switch. The guest
then boots and must find every file that it had synced. With `discard='unmap'` on the destination, an 8 GiB qcow2 that held under 2 MiB was copied in 0.1 s and stayed sparse.

By hand, a qcow2 of 2 TiB with 2 GiB of data in its backing file was adopted in 10 s, with a debug build and a load average of 240. libvirt's events showed a pause of 224 ms.

Not run: KVM, AppArmor, a disk with much data, a guest that writes faster than the copy, and a host that fills up.

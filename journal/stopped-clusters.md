# Stopped clusters, imported files and samples of old releases

Date: 2027-01-10.

Protocol 12 works beside 11 only, so the 14 constants that gated the features of 11 are gone. Stored data must last longer. Until now a registry of version 9 had to pass through 805ffc35 first, and
the suite built three old releases to test that.

## Old registries

Comparing the golden types of 7da652d4, 14f354d1 and 805ffc35 with today's showed no stored field that is missing or newly required. Only the check of the version stood in the way.

| option | why not |
| --- | --- |
| a command that converts the registry | It is one more step, and needs the controllers' certificate. |
| admit version 9 without raising it | Every gate would have to stay. |
| raise it at once | An operator who skips a release on a running cluster upgrades a controller first. That would lock all other daemons out, with no way back. |
| **raise it to 11 once no old daemon is heard** | chosen |

The controller does not stand for election until then, so any leader in etcd is an old one. With the embedded store, old agents are the only sign, so it listens for 3 s. The first version noted them in the
middleware that checks versions. That runs behind the gate, which waits for a leader, so it would never have heard one. It raises to 11 and not to 12, so that `upgrade finish` still makes its checks.

An old agent that is cut off during those seconds is refused later, and counts as down until it is upgraded. Leaders of version 10 left alerts open in the history. Those now end unless they are found again.

## Imported files

Serving in place needed rules in the log, the threads, the readers and thick disks. Now the copy is recovered in its file as before, closed, copied and opened again. Opening and closing was already a sequence that
every copy must survive, so the checks for edits and reverts did not change. Three things did not carry over by themselves:

- A copy in doubt has no fingerprint to renew, so its new image would have looked like one from a backup, and a power cut would have ended in `disk force-start`. The old fingerprint is removed first, which looks like a reboot.
- Forgetting the image's stamp also forgot that the image was not trusted.
- The agent copies before it knows whether the disk has left this host. The operator may have reused the file by then, and `disk recover` would have read those bytes from what looks like an ordinary image.
  So `copied-from` marks the image until the copy has won an epoch or has saved a checkpoint.

Copying only after the roll call would have avoided the last, but needs a new state in the owner's and the replica's machines. The files of one drive are copied side by side, because one that hangs must not hold up the others.
A tenth of the drive still stays free. Using the 2% of `--fill-max` would serve more disks, but brings back the errors of thin guests that `hypervisors/migrations_fill_the_drive.py` shows.

## Samples

A tar archive of a host's directory does not do, because new inodes are exactly what a copy takes for a restored backup. A sample is therefore a whole ext4 file system with every host and the registry. It is mounted at a fixed
path, in namespaces with fixed ports and no network cards, and looks like a reboot. Each is 70 to 95 KB, because sectors hold only the number of their write.

A sample cannot show a kill without a reboot, in which no acknowledged write may be lost. The acceptance tests check that for the last release, and the story's `live` variants do with the real older builds, outside the suite.
The other tests of imported files make one by moving an image out of its directory, and let 7fea7fea serve it.

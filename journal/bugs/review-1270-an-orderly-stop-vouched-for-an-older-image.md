# An orderly stop vouched for an older image

Date: 2027-01-08. Findings: reviews 1270, 1271 and 1193. Status: open. A fix for the first two was taken back.

[Review 1190](review-1190-a-backup-of-live-files-hid-an-older-image.md) trusted copied files whose `state` said that they had been closed in order. But the agent may be stopped after the backup has
copied the image, and before it copies `state`. The disk was then served without a flushed write, and with no alert (1270).

| option | verdict |
| --- | --- |
| Trust no copied files | Moving a stopped agent's directory would need an operator for each disk. |
| Distrust an image only if its time is earlier than the one in `closed` | A tool that keeps no times passes. So does one that listed the directory before `closed` existed, which is the usual order. |
| Store a hash of the image at the close | An agent would need hours to stop. |
| **Trust a copied image only if it has the very time that `closed` gives for this position** | Built in 367a7f95. It changes no format. |

The price is that a stopped agent's files need `disk force-start` if they were copied without their times. So do copied files whose agent is killed between opening them and its first epoch.
A tool that keeps only whole seconds hides a write that was the disk's last, if it fell into the same second as the one before the backup began.

The same time exposes a backup that is written into the files of an agent that was stopped in order. A tool that keeps no times shows itself by rewriting `identity`, which no `chown` does (1271).

That fix passed its five stories, but failed two tests in `in_place`. An agent that gives an imported disk an image of its own also replaces the image and `identity`. If it crashed before it had stored the new fingerprint, its own work looked like a restore, and a sound disk waited for an operator. The fix can return once such a migration stores its proof before it switches. A move between a host's drives needs the same look.

## Review 1193 is not a limit

Its proof named a harmless twin for each form. For a tool that writes nothing but the image, that was a guest which wrote the old bytes again just before its agent was killed. For `cp -a` it was a power cut that lost
the image's last time, followed by a `chown`. A second reading found three gaps.

- Both twins need a crash. So they said nothing of 1271, where the evidence was on the drive all along.
- The twins are equal only in what the agent has chosen to store. The loss needs a guest that is idle from the copying of `state` on, or the roll call would find the position behind. An owner could sync the image's time
  once its guest falls idle, store it with a new position, and withdraw it before the next write, as it does its sample. That costs two syncs for each idle spell, and not one each second.
- A twin proves a limit only if refusing both is impossible. Here it would merely make disks wait after a crash and a `chown`.

So what is left is an open defect. It takes a crash, no sync standby, and a tool that writes into the same files and either keeps times or skips equal files. The mark for idle guests has not been built.
It would leave only a crash within moments of the last write.

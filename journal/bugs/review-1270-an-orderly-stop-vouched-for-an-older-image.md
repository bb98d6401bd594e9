# An orderly stop vouched for an older image

Date: 2027-01-08. Findings: reviews 1270, 1271, 1193 and 1320. Status: fixed, at the second try.

[Review 1190](review-1190-a-backup-of-live-files-hid-an-older-image.md) trusted copied files whose `state` said that they had been closed in order. But the agent may be stopped after the backup has
copied the image, and before it copies `state`. The disk was then served without a flushed write, and with no alert (1270). So was one whose backup was written into the host's own files, after an
orderly stop (1271) or a crash (1193). A standby took an older image too, if the tool skipped its other files as equal (1320).

| option | verdict |
| --- | --- |
| Trust no copied files | Moving a stopped agent's directory would need an operator for each disk. |
| Store a hash of the image at the close | An agent would need hours to stop. |
| Trust a copied image only if it has the time in `closed` | Built in 367a7f95, and taken back. An agent that crashed at the end of its own migration looked restored, and a sound disk waited. It also left 1193. |
| Mark the image's time in a file of its own once the guest is idle, and withdraw the mark before the next write | That write would wait for a sync. A backup can also miss the file, or copy it too early. |
| Sync the image's time with each position | It costs a commit of the file system's journal for each busy disk each second. |
| **Store the image's times in `state` itself, and do not sync them** | Chosen, in `volume/image_stamp.rs`. A store costs four more system calls, and no more I/O. |

Review 1190 had rejected that option, because a power cut can leave the image's time behind. It had overlooked the time of *change*. A power cut takes both times back together. A program can set only the
time of writing, and doing so moves the other one forward. So an earlier write together with a later change is never the agent's doing.

## The cases

| what happened | what the next opening sees | result |
| --- | --- | --- |
| a crash, growth, provisioning or a replayed log | the same file, written then or later | trusted |
| a power cut, a reverted device, or a write after the clock was set back | both times earlier | left to the roll call |
| a reboot with other device numbers | nothing, since the stamp has none | trusted |
| a creation, an import, a return or a succession | a new `state` with no stamp | trusted |
| a promotion or a handoff | a stamp that was stored with the epoch | trusted |
| a crash at any point of a migration or a move between drives | the old image with its stamp, or no stamp, because that is removed before the switch | trusted |
| an upgrade | no stamp | the rule of review 1190 |
| `cp -a` or `mv` of a stopped agent's files | another file with the same time | trusted, and stamped anew at once, so a crash before the next epoch changes nothing |
| `chown` | a later change, and no earlier write | trusted, except for the cases below |
| an older image with its time, in any file | an earlier write and a later change | in doubt, and an owner claims no write of its epoch |
| files put back without their times | another inode or a rewritten `identity`, and another time | the same |
| `state` copied before the image, and the log after it | replaced files, and an image whose last change was no write | the owner claims only the position in `state` |

The verdict replaces the stamp, in the same store that erases the evidence. It lasts until the copy wins an epoch.

## The price

- A stopped agent's files need `disk force-start` if they were copied without their times.
- So may a disk that was being written when its host crashed, if someone runs `chown` on its files before the agent starts again. That takes a power cut, or a replica that is ahead of the last report.

## What no time can show

- A tool writes nothing but the image, into the same file and with a new time, after a crash. That is an edit in place. It looks like a write just before the crash, so only the checksums of the last writes guard against it.
  A mark for idle guests would tell the two apart. But it would accuse files that show no other change, so any touch of the image that forgot to withdraw it would stop a sound disk after a plain crash.
- A tool that keeps only whole seconds hides the disk's last write, if that fell into the second in which the image was last written before the backup.
- A backup of files that the last release wrote has no stamp.

The last two were [fixed later](restored-files-pass-for-current.md), and the first is open.

The tests are in `crates/volume/tests/restores.rs`.

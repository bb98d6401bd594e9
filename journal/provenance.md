# One verdict on a copy's files

Date: 2027-01-10. Status: in force.

## The problem

Whether a copy's files had been put back was decided in three steps, each of which read some traces, stored a conclusion and passed a part of it on. No test could list the cases, and one answer served several questions.
"Replaced" meant both that the copy must be in doubt, which a `chmod` may cause at little cost, and that its checksums must go, which [served known damage](bugs/chmod-makes-known-damage-pass-for-data.md).

## The decision

`volume/provenance/gather.rs` reads every trace into one `Evidence`, and the pure `judge` returns a `Verdict` with a field for each question. A table of histories tests it. No kind of evidence was dropped, and no stored file changed.

`judge` is called twice. Opening the state file renews its stamp, so the first part of the verdict must be stored before that, while the samples and the sync counter need an open image and an open state. A test checks that the first part does not depend on those.
Reading everything first would have meant a second way to open the sync counter.

## Seals

A *seal* is a block that is allocated at least 64 GiB past a file's end. A program that truncates the file frees it. The image has one, and so has `sums.log`.

| what is found | what follows |
| --- | --- |
| The image's seal is gone, and it has another time than its stamp | It was overwritten. The copy is in doubt, and an owner claims no write of its epoch. |
| The seal is gone, and the time is the same | Nothing. `xfs_fsr` may do that, so an open copy also renews its seal. |
| Both files have their seals | They are the ones that the agent wrote, so the checksums stay, whatever has happened to their attributes. |

The file `seal` names the image by its inode, so it says nothing about one that an older release has moved to another drive. The first version asked only `FIEMAP`, and the story failed, because it runs on a tmpfs. That is asked with `cachestat`. ZFS and NFS tell neither way, and get no seals.

## When the checksums stay

The risk in keeping them is a backup of an open copy, whose log and image are from different moments. Sound blocks would then fail.

| option | verdict |
| --- | --- |
| Keep them if the inodes are the same | `cp -a` into the same files looks like that. |
| Keep them, and let a check of the whole image decide | A mismatch does not say which of the two is wrong. |
| **Keep them if both seals are intact** | Chosen. It needs no orderly stop. |
| **Keep them if the image has the time of an orderly close, and the log was written between that time and the close** | Chosen too. It needs no seals, and covers files that were moved. |

A tool that restores a backup of an open copy into the same files without truncating them, and with their times, passes the first rule after a crash. Its old blocks then read as errors. That was only reasoned.

## Cost

An image and its log take one more block each, and `seal` up to 16 KiB. Making a copy takes three more syncs. An open copy asks for its seal every few seconds. None of this was timed.

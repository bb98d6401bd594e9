# A guest's certificate and the next disk of its name

Date: 2027-01-10. Status: in force.

## The problem

A guest's certificate names a disk, and opened every later disk of that name. A former tenant read and overwrote its successor's data.

## The options

None was measured. They differ in what they allow, and in what they send.

| option | why not, or why |
| --- | --- |
| A deletion stores an ordinary revocation. | Every host is sent every revocation whenever one is added, and never drops one. After 40,000 deletions that is 4 MB for each host and each further deletion. |
| The certificate names the disk's id. | `tls issue` works offline, and may come before the disk. Other authorities would not do it. |
| A disk refuses what is older than itself. | The manual issues a guest's certificate before any disk exists. |
| The disk's record has the time at which its name was freed. | A registry that is lost, or restored from before the disk, rebuilds the record without it. Then the disk must either admit the old tenant or refuse its own. Version 11 could not store it either. |
| **The disk's id has that time.** | Chosen. Every copy stores the id, and it needs no new format. |

The id keeps its own time and 32 random bits. It is marked by a variant that RFC 9562 does not use, because any pattern in the other bits could be an old id's by chance.

The time comes from the tombstones, which now have their disks' names, and last 90 days. What the registry cannot know counts against the certificate: a tombstone without a name counts for every name, and so do
the last cold start and the moment 90 days ago. That only affects a certificate which was issued before its disk was made.

Two cases do need an ordinary revocation, and both are rare. `disk restore-name` can give the name back to the older of two disks. And a certificate can be dated after the deletion by a clock that was ahead,
so agents report the newest that have opened a disk.

A disk whose creation has failed counts as deleted. The tombstone cannot tell it from an import that an operator has given up, and whose name goes to another tenant.

## What is left

- A certificate that is dated after the deletion, and that no agent has seen, is [a limit](limits.md#a-postdated-certificate-that-no-agent-has-seen).
- So is [a disk that version 11 has made](limits.md#a-name-that-was-used-again-before-the-upgrade).
- An empty registry knows that it stands in for a lost one by the disks that it takes in, or by a host that has another registry's standing. It then stores a tombstone without a name.
  With neither, [it takes every name for new](limits.md#a-cluster-that-has-lost-everything).
- A controller's clock that is ahead has new disks refuse ordinary certificates until that time has come. [One that names the disk's id](bugs/fast-clock-locks-new-guests-out.md) works at once.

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

- A certificate that is dated after the deletion, and that no agent has seen, is [open](#a-postdated-certificate-that-no-agent-has-seen).
- So is [a disk that version 11 has made](#a-name-that-was-used-again-before-the-upgrade).
- An empty registry knows that it stands in for a lost one by the disks that it takes in, or by a host that has another registry's standing. It then stores a tombstone without a name.
  With neither, [it takes every name for new](#a-cluster-that-has-lost-everything).
- A controller's clock that is ahead has new disks refuse ordinary certificates until that time has come. [One that names the disk's id](bugs/fast-clock-locks-new-guests-out.md) works at once.

## What is still open

The three cases below were once called limits. Each twin needs a certificate without a disk's id, so requiring the id would close them, and they are open defects.

### A postdated certificate that no agent has seen

A guest's certificate is issued offline at 10:00, by a clock that says 10:30, and is not used. Its disk is deleted at 10:10, a restore makes the registry forget it, and another gets the name. In the harmless twin a right clock issues the same bytes at 10:30, for the new disk.
The cluster first sees either at 10:31, and P121 demands that the twin works. The way out is an operator's word for each certificate of a name that has been used before. The same holds for a guest or a host that is revoked by name.
It does not help to see the certificate before its date, at 10:20. The twin's issuer is then only ten minutes ahead, and certificates allow clocks an hour.

### A name that was used again before the upgrade

Version 11 deleted `db` at 10:00, and made another at 10:05. The old guest's certificate is from 09:00. In the harmless twin the deleted disk was `web`, and the certificate was issued at 09:00 for the coming `db`, as the manual showed.
A tombstone of that version has no name, and its hosts keep none. Events and moves may have had it, but they expire. The twin's guest must go on through the upgrade, so the old one does too. The way out is an operator who revokes it.

### A cluster that has lost everything

The registry and every host's data directory are lost, and the authority is not. In the harmless twin the cluster is new, and a guest's certificate was issued before the first controller started, as the manual shows.
Both have an empty registry, new hosts and the same certificate. The authority is offline and knows of no disk. The way out is a new authority.

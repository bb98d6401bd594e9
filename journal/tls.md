# TLS and identity

Date: 2027-01-04. Status: in force.

**Servers are known by role and name, not by address.** A certificate's `OU` is its role and its
`CN` its name, which `openssl req -subj /OU=host/CN=ash` can produce. With the usual check of the
address alone, any host whose certificate names a controller's address (`localhost`, say) could pose
as that controller. Addresses in a certificate serve only QEMU, libnbd and the like.

**Renewal needs no thread.** Each handshake looks at the three files' inodes, sizes and change
times. While a renewal is half done and the key does not match, the last good reading stands.
Sessions are never resumed, since a resumed session shows no certificate and would outlive a
revocation.

**A revocation has a time,** so that a rebuilt host can return under its name. `notBefore` cannot
order the two: it is backdated an hour for slow clocks. Our authority notes the exact time of issue
in the subject's `description`; for other authorities `notBefore` is used. This compares the
issuer's clock with the revoker's, so a certificate from an issuer whose clock ran ahead escapes a
revocation made within that skew.

Since then a revocation can also name serial numbers, and any role: see [revocation](revocation.md).

**A wrong guess: a read buffer under TLS.** rustls grows its input buffer 4 KiB at a time, so
commit 5d9a525 put 64 KiB beneath it. One stream on loopback, a thread at each end, 2 GiB in 1 MiB
writes, 15 interleaved runs on a shared machine:

| buffer | median MB/s (range) | CPU seconds for a GiB, both ends |
| --- | --- | --- |
| bypassed | 1,511 (1,249 to 2,430) | 1.19 |
| 64 KiB | 1,476 (993 to 1,920) | 1.20 |
| 256 KiB | 1,725 (1,203 to 1,919) | 1.12 |

No gain stood out from the noise, so the buffer went. One stream carries about 12 Gb/s here, so
filling a 25 Gb/s link takes several. A stream now has them: see [lanes](lanes.md).

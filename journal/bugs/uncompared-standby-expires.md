# A standby that was never compared expired

Date: 2027-01-10. Status: fixed.

**How it showed.** A bit flipped in an owner's image, and a power cut cost that block its checksum. The standby was then replaced while its link was down. Its copy expired, with the only sound version of the block.

**Cause.** The owner counted as sound, although it had given blocks new checksums that nothing had confirmed.

**Fix.** Before an owner gives unproven blocks their checksums, it stores its standbys in the file `uncompared`. It then compares those blocks in the background (`agent/copy/unchecked.rs`), and reports whom it has yet to compare.
Beside such a copy the owner has the flaw `Uncompared`, once that copy has been retired. So the copy neither gives way nor seeds another, and when its time is up it is kept, with an alert.

| option | why not |
| --- | --- |
| One flag on the owner, which any comparison ends | The replacement is seeded from the owner, so it is equal and would end the flag. |
| Call the owner's soundness unknown until the comparison ends | That can take hours, and would hold up patching and the removal of a standby after each crash. |
| Compare the retired copy | It differs wherever the guest has written since. |

**Test.** `standbys/uncompared_standby_expires.py`. It used to forge a checksum, which no crash or drive does, and now cuts the power. It also demands the alert.

**Cost.** After a crash, a change of drive or a restore, the owner and its standby read the unchecked blocks once more, in parts of 8 MiB. A restart meanwhile makes that the whole disk.

**What remains.** The list stays with the owner's copy. If the disk moves before the comparison has ended, the standby is next compared by a scrub, or when its replacement begins.

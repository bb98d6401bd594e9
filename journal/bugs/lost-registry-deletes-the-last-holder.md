# The loss of the registry deleted the last holder of a snapshot

**Found by** a model, testing snapshots.

**How it showed.** A standby that alone held a snapshot was deleted some minutes after the registry had been lost.

**Cause.** The copy was found again without a proof under the new key, and stopped counting as soon as its host needed proofs.

**Fix.** `Snapshots::believed` stores that a found copy's word has been taken. The story had the owner lose its snapshot to a full drive, which no longer happens, so it now removes the owner's layer instead.

**Test.** `registry/lost_registry_deletes_the_last_holder.py`.

**Cost.** A field in the record, after `upgrade finish`.

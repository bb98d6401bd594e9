# A guest got errors while its agent had no descriptors

Date: 2027-01-10. Status: fixed. Found by a model, trying known suspicions.

**How it showed.** Idle connections used up the agent's descriptors, and 54 of a connected guest's 60 writes failed.

**Cause.** A block was listed as sampled although the sample's file could not be made. Each write to it then tried to make that file, in order to withdraw the sample.

**Fix.** The file is made empty, and gets a sample only once it is open. So there is nothing to withdraw while it is not (`volume/volume/last_write.rs`).
Withdrawing nothing would not have been enough by itself, because a failed creation can leave the file behind with its sample.

**Test.** `idle_connections_give_a_guest_errors.py`.

**Cost.** One more sync for the first sample after each opening, for which no guest waits.

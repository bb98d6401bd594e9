# A repaired hole was called damaged

Date: 2027-01-09. Found by: independent testing of the checksums. Status: fixed.

**How it showed.** An image had lost 2 MiB to a hole, and its agent was killed. The blocks were then repaired from a stale copy, but their reads failed, and after a move they read as zeroes.

**Cause.** The crash left the region unproven, and proving stored the checksums of zeroes for the hole. Only the list of damaged blocks had the right ones, and a repair took its block off that list without storing any.

**Fix.** A block that leaves the list because it passes its check has that checksum stored. Proving also ends a hole at the first damaged block.

**Test.** `repaired_hole_is_called_damaged.py move` in lab/defects.

**Cost.** None.

**Later.** The story once failed on a busy machine, with the image unrepaired after 10 s. No log was kept. On a quiet one its 512 blocks took 3.3 s, because each was made durable by itself, and the lender's start took 10 ms.
The twelve blocks of one response now share their syncs, and the story saw them repaired after 1.3 s. That this was the cause of that failure is inferred.

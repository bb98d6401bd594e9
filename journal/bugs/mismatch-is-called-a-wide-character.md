# A failed checksum was called an invalid wide character

Date: 2027-01-09. Found by: independent testing of recovery. Status: fixed.

**How it showed.** A clone of a damaged disk failed with "Invalid or incomplete multibyte or wide character".

**Cause.** A mismatch was reported as `EILSEQ`, as Linux reports a drive's own integrity check.

**Fix.** It has an error of its own, which names the checksum and still counts as a bad sector.

**Test.** `the_error_of_a_damaged_block_names_its_checksum`, in the simulation.

# A brief lack of descriptors made a later kill fail the guest

Date: 2027-01-09. Status: fixed. Found by independent testing of the core.

An owner began an epoch while its agent was at its limit of open files. A kill at any later time then counted as a power cut, and the guest got errors.

Each epoch asked for the identity of the page cache again, which takes a descriptor, and stored "unknown" if that failed. It is now asked for once, when the copy is opened.

The test is `an_epoch_needs_no_new_answer_about_the_page_cache` in the simulation.

## Cost

Nothing.

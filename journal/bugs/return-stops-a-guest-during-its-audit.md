# A return stopped its guest during the audit

Date: 2027-01-10. Found by a model, testing guests. Status: fixed.

**How it showed.** A busy guest waited for 0.3 to 0.85 s in a return.

**Cause.** A return begins at pass 0, which copies nothing. That was judged as a pass that had not shrunk, so backpressure began at once, while the inspection filled the destination's drive.

**Fix.** Pass 0 is not judged. The finder's other trial, to let a return's writes skip the drive's turns, was not taken, because the guests of that drive would lose their protection.

**Test and cost.** `the_empty_pass_with_which_a_return_begins_brings_no_backpressure`. The longest wait in the story was 0.08 s.

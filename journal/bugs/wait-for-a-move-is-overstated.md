# `top` seemed to overstate a guest's wait for its move

Date: 2027-01-10. Status: the product was right, and the story has been corrected.

## How it showed

`reports/slowness_has_no_cause.py guest move` failed in about one run of four. `top` showed 83 ms, and the guest had measured 9 to 30 ms. Strict mirroring was suspected of letting the guest go.

## The cause

Counting the guest's writes in each half second showed 440 of them until 4.6 to 4.95 s after the order, and then 6 for good. That is 83 ms each, and there was no later burst.
The change is the end of the first pass, 16 MiB at 4 MB/s, which by design [does not slow its guest](../convergence.md).

The story took the guest's mean over the four seconds that ended 1.5 s before its last look, which came at 10.2 to 10.3 s. So that time began at 4.7 to 4.8 s. When the pass ended a tenth of a second later than that,
90 quick writes outvoted 47 slow ones. `top` shows a period of 2 s, which had none of them.

## The fix

The story's five seconds of warm-up now begin when the first pass has ended, as those of its other causes begin with their faults. Its workload, its looks and its factor of two are unchanged.

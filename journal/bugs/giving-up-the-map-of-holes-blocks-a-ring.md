# Giving up the map of holes blocked a thread that had requests in flight

Date: 2027-01-10. Status: fixed. Found by the torture test (mix `flips`, seed 3324336050).

**How it showed.** A standby folded a batch while its drive failed writes. A debug build aborted with "nothing blocks a thread that has requests on its ring". A release build would have waited there for the drive's other flushes, which may include that thread's own.

**Cause.** A write that cannot mark its hole gives the map up, and syncs the directory. That is a helper's work, which must wait for nothing but the kernel, and a helper was recognized by its thread's name.
But a thread that may block does such work itself, in the middle of its batch.

**Fix.** `Helpers::run` marks the thread for as long as the work runs, whichever thread that is. The write's own sync confirms the result, as it does after a real helper.

**Test.** `a_thread_that_stands_in_for_a_helper_syncs_without_blocking_its_own_requests`.

**Cost.** None.

# A test asked too soon whether an evacuated host is safe

**Found by** a run of the suite at a load of over 200.

**How it showed.** `a_vm_leaves_with_its_disks_and_stays_running_if_its_memory_cannot` found its host unsafe just after the evacuation had ended.

**Cause.** The test was wrong. A host is safe only once the others have reported that they no longer forward to it, and the evacuation had said so, with the command that waits for it.

**Fix.** The test runs that command, and then makes the same checks.

`nothing_waits_when_a_rack_is_patched` had a like race, and failed once with "ash is down". Its host had rebooted within five seconds, so the report from before the shutdown still made it count as up, and then expired. That test now waits for a new report in the same way.

**Cost.** Nothing. Only the tests changed.

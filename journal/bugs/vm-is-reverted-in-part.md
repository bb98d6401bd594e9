# A VM was reverted in part

**Found by** a model, testing suspected faults.

**How it showed.** A second revert replaced one that only the small disk had finished, and the host and the controller lost power. One disk then read as Monday and the other as Tuesday, and both could be attached.

**Cause.** An order that replaced a begun revert began at once, so that guests stayed out. It did not wait until the other disks' owners had stored it, and the roll call called it off for those.

**Fix.** Such an order waits like any other, and the disk is marked as torn. If a cold start calls the order off, that disk's revert is halted, and guests stay out.

**Test.** `a_second_order_that_a_cold_start_calls_off_leaves_no_half_reverted_vm_to_guests`, and the second order in `revert_model.rs`.

**Cost.** After that fault the operator must give the order again.

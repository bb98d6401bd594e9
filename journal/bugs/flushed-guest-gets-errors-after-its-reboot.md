# A guest that had flushed everything got errors after its reboot

Date: 2027-01-10. Found by reading the history of a story, which had lost its control. Status: fixed.

**How it showed.** A vhost-user data disk's owner lost power, and the idle guest was rebooted. Its firmware left that disk alone, so the boot looked like a wake, and the guest got errors. 7fea7fea had served it.

**Cause.** The count of unflushed writes [had been removed](guest-that-sleeps-is-not-told-of-lost-writes.md) together with the guesses that used it.

**Fix.** The agent again knows whether a flush has covered every write. Such a guest stops with all its writes durable even if the last flush fails, and then relies on no write session. That needs no guess about a boot, since a guest that wakes has lost nothing either.

**Test.** `data_disk_gives_errors_after_its_reboot.py flushed`. The case `loss` of `sleeping_guest_migrates.py` had a guest with nothing to lose, and now has an unflushed write.

**Cost and remainder.** One atomic addition for each write. A new agent knows nothing until the guest's next flush. Keeping the count in the hypervisor's memory was rejected, because an agent of the previous release would write without raising it.

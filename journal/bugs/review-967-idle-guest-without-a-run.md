# A host was called safe although its idle guest had no run in the record

Date: 2027-01-08. Findings: review 967 and 968, both the rest of review 774. Status: fixed.

An idle guest on NBD has no connection once its agent has restarted, so only its run keeps its host from being safe to power off. In two cases the record had no such run.

| finding | why there was no run | fix |
| --- | --- | --- |
| review 967 | The guest had booted under the new agent, but before `upgrade finish`. The agent read the old release's list of guests, and added nobody to it. | Until the cluster records runs, the agent adds each NBD guest to that list. Such a guest is then also refused after a second boot, as the older ones are. |
| review 968 | The registry was restored from before the boot, and its silent owner was waived. Only that owner knew of the run. | Any attachment in a provisional record counts as in use, unless libvirt can say otherwise. That ends when the owner returns or is replaced, or with a detach. |

For review 967 we could have counted every attachment without a run as in use. That needs no file, but a disk that is attached and has no VM yet would keep its host unsafe for good.
Nobody is taken off the list, so a guest that has ended during the upgrade keeps its host unsafe after a restart of the agent, until the next boot or a detach. The list is stored a moment after the guest connects, and not before.

A wrong guess: review 968 first seemed to need no waiver. The script had read a field that `host list` does not have. Without the waiver the record is unsettled, and that already keeps the host unsafe.

Review 1011 is open: if the attachment itself is younger than the backup, the provisional record does not name the host at all. The last release had the same gap.

The tests are `an_idle_guest_that_has_booted_during_the_upgrade_outlasts_a_restart_of_its_agent` and `a_host_is_not_safe_while_only_a_silent_owner_knows_of_its_run`, in `lab/acceptance`.

# A return waited for ever for a prepared host

Date: 2027-01-08. Finding: review 1062. Status: fixed.

The scheduler filled no host whose evacuation is prepared. That is right until the host has been patched. After that it is open, because a preparation cordons nothing and never ends by itself.

The test is `every_disk_returns_to_its_own_host_even_if_that_is_prepared_or_its_vm_has_changed`.

# libvirt did not run the hook, and nothing noticed

Date: 2027-01-10. Status: fixed. Found by one failure of the suite.

## How it showed

`a_guest_that_was_put_on_other_storage_after_its_adoption_does_not_boot_without_that` failed once: the guest booted although its latest writes were in another file.

## Cause

The first guess was that the service, which had started 0.14 s earlier, had cleared the mark. It can't have: libvirt lists no domain during its hook, and the look at a domain on vhost-user clears nothing.
The mark and the watermark would both have had to fail, so one common cause was likelier. The failed run's logs show that the hook was not run at all.

| | with the hook | with a libvirt that does not know it | the failed run |
| --- | --- | --- | --- |
| from the end of QEMU to the end of `virsh destroy` | 280 ms | 216 ms | 218 ms |
| "web is admitted" in the controller's log | yes | no | no |

libvirt looks for hooks only as it starts or reloads. The package asks for a reload, but libvirt ignores that until its drivers are ready, and only logs "reload ignored". systemd 252 does not know
the type `notify-reload`, so it calls libvirtd active at once, and reports the reload as done. On an idle machine a reload 30 or 50 ms after the start was lost in this way, and one after 70 ms was not.
The head of the failed run's log was not kept, so it is inferred that its reload was lost like this. The fix does not depend on why the hook was missed.

An adoption needs no hook, so everything worked until the one refusal was due. Such a host would also have allowed a second boot, and restored outdated memory.

## Fix

The service trusts no reload. As it starts it asks libvirt for a transient domain that the hook refuses, and whose kernel does not exist. If the hook was not called, it reloads libvirt and tries again.
Until the hook has been called, the host's libvirt is reported as unusable, so nothing is adopted there or migrated there.

A hook for the daemon itself would have needed no domain, but shows only that libvirt has found that other file.

The hook's script had two more ways to skip itself. It took any failure of `systemctl` for a service that is not in use. And it did nothing once a service that was never enabled had been stopped, even for
an adopted guest. It now looks for the unit's link and for the marks of adopted disks first.

## Test

`adoption::a_libvirt_that_has_missed_the_hook_is_reloaded_before_a_guest_relies_on_that`, with real libvirt. Before the fix it failed with "Domain 'web' started", as the suite had.

## Cost

Each start of the service leaves a refused start in libvirt's log, and the host's other hooks see that domain too.

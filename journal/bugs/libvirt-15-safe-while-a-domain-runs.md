# A host was called safe to power off while libvirt ran a domain there

Date: 2027-01-05. Finding: libvirt 15. Status: fixed. Found by the review of 7da652d4.

## How it showed

`host wait --safe` exited 0 for a host that ran a domain with none of Tidewater's disks, if the host's libvirt service was down, or if the leader had just changed.

## Cause

The leader took the lack of a report for the lack of domains, and waited for a fresh report of the agent only.

## Fix

The host's entry in the registry notes that a libvirt service has reported from it. Such a host is not safe while there is no usable report. Before `host show` and
`host wait` call it safe, they give the service an empty task, and wait for the report that shows it as done, whose list of domains is newer than the request.

## Test

`machines::power_off::a_host_is_safe_only_if_its_libvirt_service_has_just_found_no_running_domain` in `lab/acceptance`, and the first two scenarios of `power_off` in
`lab/hypervisors/tests/defects`.

## Cost

A host whose service has been switched off for good is never called safe until it has been removed and has joined again. The host's entry gains `has_libvirt`, and the
service's orders gain the task `Survey`. Both need version 9, as the service itself does. A registry that was lost or restored from before the service's first report
learns of the service only from its next report.

## Attempts to break it

Its scenarios passed again with the other fixes to libvirt in place. No way was found to have a host called safe, other than the loss of the registry above. The reason that `host wait` gives now says what to do if libvirt has been taken off the host for good.

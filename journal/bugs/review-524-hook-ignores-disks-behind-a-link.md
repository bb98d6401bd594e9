# libvirt's hook did not recognise the sockets of a data directory that was a link

Date: 2027-01-06. Finding: review 524. Status: fixed.

Found by a tester of the operator's tools, in session 3.

## How it showed

`disk attach` printed a socket by its real path. The hook took a domain with that path for one that has none of Tidewater's disks, and let it start although it had last been on a host that was down
(`lab/defects/hosts/hook_ignores_disks_behind_a_link.py`).

## Cause

The agent resolved the links in `--data` before it named its sockets. The package gives the hook and the libvirt service `DATA/vhost` as it is written, and they compare paths literally.

## Fix

The agent names its sockets by `--data` as it is written, as it already did for `--vhost-dir`.

## Test

`a_socket_is_named_by_the_data_directory_as_written_although_that_is_a_link` in `lab/acceptance/tests/acceptance/attachments.rs`. It failed without the fix.

## Cost

None. A domain that already names the real path keeps working, and is recognised once it has the path that `disk attach` prints now.

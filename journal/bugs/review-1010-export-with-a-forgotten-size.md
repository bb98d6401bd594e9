# A disk opened as empty, or too short, while its owner was silent

Date: 2027-01-08. Finding: review 1010. Status: fixed. Review 1011 and 1012 were found beside it, and are open.

An agent took the size in any record from a controller for current. But a record that no owner has confirmed has the size of the registry's backup, or 0 if it was made from a standby's report.
NBD tells a client the size only once. So after a waiver of the paused owner, a disk of 32 MiB opened with 0 bytes, or with the 16 MiB that it had had at the backup. The second client's reads
succeeded once the owner was back, so a copy that it made would have lacked half the disk, with no error.

Refusing only the size 0 would have left that second case. The agent already asked the owner when its record might be old, and refused the client after 4 s without an answer. It now does the same for a record that is provisional or hearsay.
The cost is that such a client is refused, where it used to connect and hang. vhost-user can tell a guest of growth, so it was left as it is, and was not tested.

The test is `an_export_is_refused_while_only_a_silent_owner_knows_its_size`, in `lab/acceptance`.

## What was tried beside it

- **Review 1011.** Neither the restored record nor a restarted agent knows of an attachment that is younger than the backup. Calling every host unsafe while any record is provisional would close that, but one dead owner would then stop all maintenance. An agent could instead report the sockets that it finds as it starts.
- **Review 1012.** A record that is made from reports has an owner that does not exist, and `disk show` prints a path for that. The manual let an operator delete an imported file that was not listed, which lost the disk. It now also asks that the disk is served. Listing the reported copies would not be enough, because the file's own host may be the silent one.
- **Deleting a file that is in place.** A kill of the agent and a deletion just after `disk show` had dropped the path lost nothing. Nor did a deletion before `upgrade finish`, because the migration reads the open file. But if the last step then fails, the agent has closed the deleted file and removes its draft, and the disk is lost. That was shown once, with a directory in the way of the rename. It takes a deletion that the manual forbids, and a fault.
- **The fix of review 960.** `hypervisors/long_lived_vm_is_refused.py` found no sound VM that is refused, in two walks of 300 steps that each used over 240 attachments. By reading, a code that wraps can only admit more, since every id since the boot is tried.

# Two new tests of the libvirt service raced a report

Date: 2027-01-06. Status: fixed, in the tests. Found by repeating the session's new tests, in session 3. Each failed in two of eight runs.

`a_vm_with_a_format_on_its_export_migrates_only_while_it_is_shut_off` migrated a VM within milliseconds of its start, and the migration was sometimes admitted. A survey from before that start can arrive after it,
and marks the VM as not running until the next one. The real libvirt answers no survey while the hook of a start runs, which the test's stand-in does.
Under the real one, all of 83 migrations straight after a start were refused. So the test now waits until the VM is reported as running.

`a_vm_whose_domain_has_vanished_does_not_boot_while_its_last_host_cannot_be_asked` ended with a start that had to succeed at its first try. After a start that it has put off, the hook waits only a second, and the other host's
next report can take as long. Its message says to try again, which the test now does. The refusal that the test is about is checked as before.

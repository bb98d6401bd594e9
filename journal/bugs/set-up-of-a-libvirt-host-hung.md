# The set-up of a host with libvirt hung once

**Found by** a run of the suite on a clean clone of 805ffc35, on a busy machine. It is not explained, and not fixed.

**How it showed.** `second_boots::a_second_boot_is_refused_and_leaves_libvirt_and_the_first_vm_working` failed because `install.sh` had not ended after 120 s. Nothing said in which step.

**The attempt to repeat it.** Forty sites of three hosts were started in a row at loads of 20 to 180. Each was up, with a guest, in 13 to 24 s. So load alone does not explain it, and a step must really have hung.
The suspects are the start of etcd, and the package's reload of a libvirtd that is still starting.

**What has changed.** The script now prints each step. A failure adds systemd's jobs and every thread with what it waits for, so the next one names its cause.

# A resume that failed deleted the server's saved memory

Date: 2027-01-09. Found by independent testing of the OpenStack drivers. Status: fixed.

A server was resumed while the controllers were down. After 45 s it was in `ERROR`, and its memory was gone, although that still matched its volume.

Nova answers any failure of a start by undefining the domain, with its saved memory. Making the successors before that start would have covered only a missing controller, and not a QEMU that fails because its agent has just died.
So the driver skips that cleanup in any resume after which libvirt still has the memory, and has Nova put the server back to `SUSPENDED`. The restore after a snapshot, which Nova never repeats, waits for a controller without a limit.

The driver relies on one more private name of Nova, `_cleanup`, which it checks as it starts. The test is the story `openstack/resume_without_a_controller_deletes_the_saved_memory.py`.

## Cost

The driver relies on another private name of Nova. The restore after a snapshot waits for a controller without a limit.

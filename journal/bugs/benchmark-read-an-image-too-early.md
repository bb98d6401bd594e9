# A benchmark read an image before its log had been applied

Date: 2027-01-08. Status: the check was wrong, and was replaced.

`disks_that_share_threads_move_with_every_byte_checked` failed once with "WRONG DATA": a moved disk's image had an older write in one block. The check read the raw image as soon as the guest's last flush was answered.
But an owner with a replica answers a flush from its log, and writes the image up to 5 ms later.

The write's number could also have dated it to the handoff, so a real loss had to be ruled out. Thirty runs did not repeat the failure. With the check made right after the handoffs, which would also expose a loss there, 2 runs of 68 showed the
same message. In both, a second look found every byte right. The guests had ended, so nothing could have written those blocks again.

The check now looks again for up to 10 s, and prints each mismatch. A lost write never turns up, so it still fails.

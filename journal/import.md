# What `disk import` refuses, and how it keeps other programs out

Date: 2027-01-04. Status: in force, but a raw image is [no longer served in place](own-images.md).

## The problem

`disk import` checked only a file's place, type and size. Two mistakes that any new operator can make went unnoticed.

- A qcow2 file was adopted as raw, so its guest saw the container's metadata instead of its own disk, and could overwrite it.
- A file that a running QEMU had open was imported and moved. The VM went on writing the old file, and those writes never reached the new owner.

Both were found by trying them. The stories in `lab/acceptance/tests/acceptance/imports.rs` fail on commit 2cb3522.

## Telling that a file is not raw

| option | why not, or why |
| --- | --- |
| run `qemu-img info` | The agent would depend on QEMU, and would run a parser over bytes that a tenant controls. A crafted header can make it open other files. |
| always demand `--format raw` | Everybody would type the flag without thinking, and existing scripts would break. |
| **compare signatures, and let `--format raw` overrule them** | Chosen. It reads 512 bytes at each end and interprets nothing. |

A guest can write any signature to its raw disk, and a guest that encrypts its whole disk with LUKS does so innocently. That is why the
operator can overrule the check, why the check runs only at the import and never when a copy is reopened, and why the refusal warns against
converting a file that is really raw. A fixed-size VHD is raw data followed by a footer. QEMU probes it as raw, and so does Tidewater.

## Telling that a file is in use

| option | what it sees |
| --- | --- |
| **look for byte-range locks** | Chosen. It sees QEMU and its tools, under any user. It misses `dd`, Firecracker and QEMU with `locking=off`. |
| scan `/proc/*/fd` | The packaged agent has no capabilities, so it sees only its own user's processes. It also costs time in proportion to the host's descriptors. |
| **ask for a read lease, and release it at once** | Chosen as well. The kernel refuses the lease if the file is open for writing. It works only for the file's owner. A write lease was used first, but that also refused readers, which do no harm. |

The guide therefore tells operators to give the file to the agent's user. If they only grant access, a raw image is refused. At first the agent
only logged that it could check for locks alone, which was [review 302](bugs/review-302-import-beside-an-unseen-writer.md).

## Keeping QEMU out afterwards

QEMU takes shared locks on single bytes: `100 + N` for each permission that it uses, and `200 + N` for each that it forbids to others.

| locks that Tidewater could hold | QEMU as a writer | `qemu-img compare` |
| --- | --- | --- |
| `flock` | not stopped, since `flock` and byte-range locks are independent | works |
| an exclusive lock on the whole file | stopped | refused |
| those of a QEMU writer (100, 101, 103, 201, 203) | stopped | refused without `-U`, since it forbids writers |
| **"forbids writing and resizing" alone (100, 201, 203)** | stopped | works |

The last row was chosen and is tested; the others follow from how the locks work, and were not run.

With those locks two Tidewater copies would not see each other, so each copy also takes a shared lock on a byte that its id selects, and
then looks for a lock on any other byte of that range. One exclusive byte would have been simpler, but a copy is reopened after a failed
sync while guests' connections may still hold the old descriptor, and the copy would have locked itself out. The byte also settles two
imports of one file that run at the same moment, which the comparison of inodes cannot.

Locks end with the process, so QEMU can open the file while the agent is down. The agent then refuses to serve the disk, and retries every
two seconds. It cannot know what QEMU wrote; the guide says to run `disk verify`.

## Converting a qcow2 image

| option | why not, or why |
| --- | --- |
| run `qemu-img convert` | It opens the files that an image names, so the header would have to be checked first, and could change in between. |
| a library that can also write qcow2 | A panic ends the agent and pauses all its guests, so all of that code would have to be sound on hostile input. None was tried. |
| **a reader of our own** | Chosen. It has about 350 lines, is handed one open file, and has no way to open another. Its tests compare it with QEMU. |

Backing files could have been allowed within `--allow-import`, but other tenants' images are there too. An image that points past its own end is
refused, although QEMU reads zeroes there, because that is what an unfinished download looks like. A small image can describe 64 TiB of data, so the
conversion stops while the file system still has as much free as its reserve.

## What went wrong

- The first run of the test for that last case waited in vain for an alert that named QEMU. The agent had reported the reason, but the
  alert dropped it and said only that the copy was missing.
- An existing story imported a file that it still had open for writing. It now closes the file first.

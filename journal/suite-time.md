# Making the test suite quicker

Date: 2027-01-10. Status: in force. It replaces [the first attempt](#the-first-attempt), which is kept below.

**Problem.** `scripts/test` had grown to 40 minutes on 32 cores. Its stages ran in series, and most tests only wait. The aim was 15 minutes from a clean
clone, with no check dropped, no retry, and no change to any fault test.

## Where the time goes

These are the tests of 7fea7fea, each measured in a cgroup of its own. Other work kept the machine at a load of 100 to 600, so the CPU times are the better guide.

| tests | how many | minutes in series | CPU minutes | cores while running |
| --- | --- | --- | --- | --- |
| torture | 7 | 22 | 33 | 1.5 |
| three hypervisors in containers | 25 | 27 | 41 | 1.5 |
| fleets of 50 hosts | 6 | 21 | 20 | 1.0 |
| single guests | 49 | 19 | 14 | 0.8 |
| stories with VMs or a cloud, and OpenStack (from a sample) | 39 | 38 | 38 | 1.0 |
| plain stories | 217 | 70 | 17 | 0.24 |
| the controller's API | 734 | 59 | 10 | 0.17 |
| acceptance | 875 | 150 | 45 | 0.3 |
| models and simulations | 600 | | 29 | all that they find |

With the rest that is about 270 CPU minutes, or 8.5 minutes of 32 cores. Building the workspace's own crates takes 52 CPU minutes more. Its dependencies, clippy, the last release and the roots
take an estimated 55. So 12 minutes is the floor, and 15 needs the cores to be busy four fifths of the time.

## The design

| change | what it gains by itself |
| --- | --- |
| The stories and OpenStack are tests of nextest, through `lab/suite/tests/stories.rs`. `scripts/defects` still judges each. | They took 16 minutes after the tests, and now run beside them. |
| The heavy lane has 20 cores for 12 tests. The light lane has 12 cores for 32 waiting tests and 4 that compute. | Six heavy tests used to fill all slots while 23 cores were idle. The models no longer need a stage of their own. |
| Each test has a cgroup with an equal weight, and one that only computes has a quarter. | A simulation with twelve threads cannot starve a neighbour. The cgroup also gives each test's CPU time. |
| Each test has its own mounts, its own `/dev/shm`, and an ext4 drive in memory. | No sync waits for a build or a neighbour. Making one takes about 20 ms. |
| The longest tests start first, in five classes. | The run does not end with one long test. |
| The four roots are built at once, without dpkg's syncs. | All four took 77 s. Two took 170 s in series. |
| The tests' package is built once. | Some fifty tests each held its lock for 6 s, and spent 13 CPU seconds. |
| No test waits for a linter, and clippy yields to the build. | Its 12 CPU minutes fill the build's gaps. |
| Every crate's tests depend on `lab/features`. | `cargo test -p tidewater-controller` built its dependencies again, in 21 CPU minutes. |

Without root, the lanes are only affinities. A machine with fewer than 32 cores or 80 GiB has no lanes and no drives in memory, and runs one waiting test for each core, or four at least.

After an edit of the controller or its policy, `cargo quick -p tidewater-controller` has built its tests in 12 to 15 s, at a load of 50.

The first whole run shared the machine with eight builds, and got about 16 cores. Its tests took 18:21 and 302 CPU minutes, of which the heavy lane had 197, since torture spends more the longer it takes.
Of 3,507 tests, 28 failed. About half of those failures came from changes of the same hour, and most of the others from starving.

## What was rejected, and wrong guesses

- **One drive for each lane.** A loop device has one worker and ext4 has one journal, so tests would still wait for each other. A story's new namespace would also have copied its neighbours' mounts, and kept their file systems mounted through a power cut.
- **Fourteen heavy tests at once.** It would be about a minute quicker, but leaves each 1.4 cores where they use 1.5. In a run that got 0.8, torture took three times as long and recovered late, and an ssh connection timed out.
- **The idle class for the models.** It was tried first. Single-threaded models then got a quarter of a core, and a thread that hardly runs can hold a lock of the kernel.
- **`mount -o loop`.** It reads the files of every loop device in `/sys`, and was seen waiting there among the agents. `losetup --find` does not.
- **Cgroups only where the controllers are.** With cgroup v1, systemd-nspawn copies its path from the unified hierarchy into systemd's, where the rig then could not remove it. The test of the rig's cleaning showed that.
- **Naming a test's cgroup after its process.** The ids wrap every 20 s in a run.
- **Not waiting for the last release.** It is the only old release that is still built, and builds sooner than the checkout.
- **cargo-hakari.** It makes its crate an ordinary dependency, and 25 lines by hand were enough. The first check of them compared sets of packages, in which the build scripts' `libc` hid that the tests' own lacked a feature.
- **A subject for each defect in `defects.toml`.** Most stories belong to several, and words in their titles find those with no upkeep. The choice is generous: a subject has 40 to 500 stories.

## The first run from a clean clone

675555f0 took 16:57 with the packages installed: 4:28 until the build had ended, and 12:29 for 3,559 tests. A few stories and one build ran beside it. The tests used 292 CPU minutes, and the whole run 327 outside the containers.
The heavy lane ended last, at 12.5 minutes, with 188 CPU minutes on its 20 cores. So 15 minutes needs that lane to do less, or to begin before the build has ended.

Five tests failed. Two did not know the alert `second_writer`. The other three were races in the tests, and a second reader checked each change:

- [A story of relocations](bugs/destination-dies-in-a-relocations-last-step.md) killed a drive just after a disk had moved there.
- `without_direct_io` took a stopped agent's last report for that of the next. `wait_until_up` still allows that in other tests.
- A guest's flush waited for a drive that a sync of the agent's own had stopped first, as the logs suggest. The test now lets it wait, and still demands its error. It is weaker in that it accepts that error late in either order.

## The second run

741dad76 ran from a clean clone with nothing beside it, and two of 3,560 tests failed.

- Torture's mix `rollbacks` with etcd and TLS recovered one disk after 34 s, where 30 are allowed (seed 3149650613). Other recoveries of that run took up to 24 s. Too little processor time is the likely cause, and is not proved.
  Each torture test now counts as two heavy ones, so at most six run at once, as before the lanes.
- In `a_guest_that_was_put_on_other_storage_after_its_adoption_does_not_boot_without_that`, the guest booted although its latest writes were on other storage. That wrong answer came from [a libvirt that did not run the hook](bugs/libvirt-misses-the-hook.md).

## Later runs

| commit | result | cause |
| --- | --- | --- |
| 71bf5b27 | 1 of 3,876 failed | A list was out of order. |
| 4a92fea3 | 1 of 3,878 failed | [A race in the product](bugs/kill-after-a-save-costs-its-memory.md#the-same-race-at-a-resumption). |
| 6271c218 | 1 of 3,879 failed | Probably [a race in a test's set-up](bugs/new-create-waits-for-a-lost-order.md). |
| b108e9c6 | All passed, in 17:47 from a clean clone with the packages' installation. | |
| 93bec039 | 2 of 3,950 failed | A handoff gave its destination only a second for a waiting write's ticket, and a repair synced once for each block. |
| 82b8ade4 | 2 of about 2,400 had failed when it was stopped | [The same story of plain writers](plain-writers.md#handoffs-in-quick-succession). `a_slow_link_gets_zstd` sent 0.48 where it allows 0.45, while 40 GB were being deleted beside it. |
| b03b17f1 | 1 had failed when it was stopped, after four minutes | [An alert's bad advice](bugs/advice-prefers-a-standby-to-a-serving-owner.md), which torture followed. |

The two causes for 93bec039 are inferred, because a story kept no daemon's log. A failing one now prints their ends. Both flaws are real and are fixed, but only the first was made to fail its story again.

The tests of 93bec039 took 15:31 and 353 CPU minutes, while those two failures were being reproduced beside them. That is 11 minutes of 32 cores, and a clean build takes about 100 CPU minutes more.
So 15 minutes from a clean clone would need every core to be busy for 94% of the time, while tests that have limits of time need idle cores.

## Slack, on 2027-01-10

Two runs of b108e9c6 from a clean clone had failed 7 and 16 tests, at a load of 160. A run of d97ce554 on another new machine took 18:45 and failed one of 3,953, `a_slow_link_gets_zstd`, while the load reached 355.
So the aim of 15 minutes was given up. The heavy lane now has room for 18, the light one for 24, and three tests compute at once. A fleet counts as four.

Slack must hide no bug, so each failure was traced too.

| failure | cause | what was done |
| --- | --- | --- |
| An idle agent is down, in two tests of handoffs and three of common points | Starved threads hold the kernel's locks of sysfs and of all networks. 57 threads were once found waiting in `kernfs_fop_readdir`. The silent agent had just been restarted, and was listing `/sys/class/net` before its first report. | The tests of handoffs wait until it is up. Those of common points have only the slack, and their cause is inferred. |
| A host "runs the only controller" | The product: the controller's addresses had not been found yet. | Fixed, with a story. |
| A lone disk's log does not go | The product, by reading: a crash had left a log that nothing removed. | Fixed. |
| A hung drive is not noticed | The product, by reading: its probe only wrote. | It reads too. |
| `registries`, `mending` | Each test raced a report. | They wait for it. |
| `lost_racks` | It polled for a state that lasts 0.3 s. | Its catch-up now stops halfway for good. |
| `a_slow_link_gets_zstd` | On a starved core, zstd was slower than the test's link, so the product rightly chose less. | The link is slower. |
| `failed_flush_drops_metadata.py gap` | With a delay of 3 s the agent has synced the write by itself, so the guest's flush needs no drive. That repeats at will, and the drive had failed no flush. | The story then writes again. |
| `neither_a_reboot_nor_growth_reseeds_a_standby` | By reading, the owner stopped before the checkpoint that ends the seeding was saved, and sent that tail again. | The test waits for that checkpoint. |
| The revoked controller's connection, torture's common point, a fill after a restart, ssh, and two tests that ran out of time | Not found. All passed alone. | They have only the slack. |

The rigs' power cuts now erase the agent's files in shared memory. The 99 stories of fixed defects that cut power with a plain rig were played again, and all passed.

The first run with that slack, of 8e27488a, took 18:51 from a warm cache, with small tests beside it. One test of 4,477 failed, because the simulation's model did not know that a backup now outlasts a promotion, and so did the check of the list of defects.
Then 873 further stories of fixed defects were played. Two had come back through that day's fixes, and were mended. The third, a standby on a lossy link, failed in 2 plays of 12, and in 1 of 8 on b108e9c6, so it is an open defect now.

The next run, of cb8aeb33, took 17:55 and failed one test of 4,504, `a_guest_that_left_a_dead_server_has_its_unanswered_requests_done_on_the_other_host`. It failed 7 of 600 times under load.
The test imitates a server's death by hanging up and then failing the held writes. A server that saw those failures first rightly answered them. The three places that did so now wait until it has seen the hang-up, as two others did already.

The run of 9cd8ac89 failed another, `a_full_drive_costs_a_guest_no_overwrite`, which then failed 39 of 600 times. Its random write is sometimes a trim, and a write into that hole on a full drive is no overwrite. It now takes 16 blocks that have data, and passed 2,000 times.
It is not known whether b108e9c6 found room for such a write.

## What can still fail by chance

The first run in the new queue found [a defect of rollouts](bugs/parted-standbys-stay-excused-after-a-rollout.md) that an idle machine hid.

On a starved machine the kernel's one lock of all networks was held for up to 3 s. An agent lists its addresses before its first report, so it then took up to 8 s to report. A test that restarts an agent, and
does not wait until it is up, can find it down. The lanes are meant to prevent such starving, so nothing else may run beside the suite.

Only the cgroups of version 1 have been run. Where those of version 2 cannot be set up, the affinities remain.

## The first attempt

**Problem.** CI took 37 minutes on 32 cores, and was about to grow. `scripts/test` did one thing at a time: packages, QEMU, cargo-deb, two Debian
roots, clippy, the build, the previous version, the tests on 12 threads, and then about ten minutes of expected failures. The aim was 25 minutes
with no fault test loosened. A run that fails by chance costs far more than a few minutes gain, so only safe changes were wanted.

All figures below are from a machine that others were using, so they are CPU time or estimates where they say so.

### What was changed

| change | what it gains by itself |
| --- | --- |
| The four compilations run in the background, while packages and roots are fetched. | The downloads took about 4 minutes with the cores nearly idle. The build takes 49 CPU minutes, or 3 minutes alone. Together they should take little more than the longer one. |
| Clippy has its own target directory. | Cargo locks a target directory, so clippy could not otherwise run beside the build. It costs a second run of the build scripts. |
| Tests that mostly wait run 24 at a time, where it was 12. | A sample of 25 of the 720 acceptance tests took 6.6 s each and 2.8 CPU seconds, so a running test uses 0.4 cores. All of them take 6.6 minutes on 12 threads, and so an estimated 3.3 on 24, with about 10 cores busy. The controller's 530 tests take about 3.7 s each, which gains an estimated 1.4 minutes more. |
| The expected failures run beside the model of roll calls, after all other tests. | The shorter of the two no longer counts. The model has no limit of time but 16 minutes, and an open defect's story cannot fail the run. |
| The proved [limits](limits.md) are no longer run. | With the defects that have been fixed, that leaves about a quarter of the stories. |

### The room of the other tests

The profile `wide` has 24 threads, and every test that is not known to wait counts twice what it did. So torture, the real VMs, the models and the
simulations have exactly as many neighbours of their own kind as before. So do the acceptance modules that keep several guests busy or look at a clock.
Machines with fewer than 24 cores run as they did.

### What was not done

- **More threads for everything.** Torture has already been [starved in CI](bugs/torture-starved-in-ci.md) once, and it has a real limit of 30 s for recovery.
- **The models at a low priority beside the other tests.** A niced thread still takes its share of a core's other hardware thread, and of the memory bus. That is what starved torture.
- **The expected failures beside the tests.** Each story is a whole cluster that nextest does not count.
- **Less optimisation for the tests' build.** It would save under two minutes of compiling, and slow every daemon in every test that has a limit of time.

### Measured

On 32 cores, from a fresh clone with an empty `.cache` and the packages installed, 2c888fdd took 26:08. Other work ran beside it, among that the stories of the fixed defects.

| step | minutes |
| --- | --- |
| builds, roots and lints | 4.6 |
| 2,576 tests | 16.5 |
| the model of roll calls | 1.5 |
| the rest of the expected failures | 3.6 |

The last row is one story, the move to a slow drive, which takes five minutes for as long as its defect is open. Ten of the tests' minutes go to torture and the real VMs, six at a time.

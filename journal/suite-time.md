# Making the test suite quicker

Date: 2027-01-08. Status: in force.

**Problem.** CI took 37 minutes on 32 cores, and was about to grow. `scripts/test` did one thing at a time: packages, QEMU, cargo-deb, two Debian
roots, clippy, the build, the previous version, the tests on 12 threads, and then about ten minutes of expected failures. The aim was 25 minutes
with no fault test loosened. A run that fails by chance costs far more than a few minutes gain, so only safe changes were wanted.

All figures below are from a machine that others were using, so they are CPU time or estimates where they say so.

## What was changed

| change | what it gains by itself |
| --- | --- |
| The four compilations run in the background, while packages and roots are fetched. | The downloads took about 4 minutes with the cores nearly idle. The build takes 49 CPU minutes, or 3 minutes alone. Together they should take little more than the longer one. |
| Clippy has its own target directory. | Cargo locks a target directory, so clippy could not otherwise run beside the build. It costs a second run of the build scripts. |
| Tests that mostly wait run 24 at a time, where it was 12. | A sample of 25 of the 720 acceptance tests took 6.6 s each and 2.8 CPU seconds, so a running test uses 0.4 cores. All of them take 6.6 minutes on 12 threads, and so an estimated 3.3 on 24, with about 10 cores busy. The controller's 530 tests take about 3.7 s each, which gains an estimated 1.4 minutes more. |
| The expected failures run beside the model of roll calls, after all other tests. | The shorter of the two no longer counts. The model has no limit of time but 16 minutes, and an open defect's story cannot fail the run. |
| The proved [limits](limits.md) are no longer run. | With the defects that have been fixed, that leaves about a quarter of the stories. |

## The room of the other tests

The profile `wide` has 24 threads, and every test that is not known to wait counts twice what it did. So torture, the real VMs, the models and the
simulations have exactly as many neighbours of their own kind as before. So do the acceptance modules that keep several guests busy or look at a clock.
Machines with fewer than 24 cores run as they did.

## What was not done

- **More threads for everything.** Torture has already been [starved in CI](bugs/torture-starved-in-ci.md) once, and it has a real limit of 30 s for recovery.
- **The models at a low priority beside the other tests.** A niced thread still takes its share of a core's other hardware thread, and of the memory bus. That is what starved torture.
- **The expected failures beside the tests.** Each story is a whole cluster that nextest does not count.
- **Less optimisation for the tests' build.** It would save under two minutes of compiling, and slow every daemon in every test that has a limit of time.

## Measured

On 32 cores, from a fresh clone with an empty `.cache` and the packages installed, 2c888fdd took 26:08. Other work ran beside it, among that the stories of the fixed defects.

| step | minutes |
| --- | --- |
| builds, roots and lints | 4.6 |
| 2,576 tests | 16.5 |
| the model of roll calls | 1.5 |
| the rest of the expected failures | 3.6 |

The last row is one story, the move to a slow drive, which takes five minutes for as long as its defect is open. Ten of the tests' minutes go to torture and the real VMs, six at a time.

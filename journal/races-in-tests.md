# Looking for races in the tests

Date: 2027-01-08. Status: in force. [CONTRIBUTING.md](../CONTRIBUTING.md#tests-that-do-not-race) has the rules.

**Problem.** CI runs 2,800 tests once. It failed twice running, each time in a different test that had passed before. Repeating the suite finds little,
because a race that shows once in a hundred runs needs a hundred runs. So the pauses that cause such races were made common instead.

## The methods, and what each found

All runs were on 32 cores with a load of 100 to 600.

| method | runs | what it found |
| --- | --- | --- |
| Reading the tests that had changed since the last release | | Three tests of imports had to beat a stall of 2 or 4 s. One test compared images that trail their logs, and one used a socket just after a restart. The tests of waiting moves allowed the link only 0.5 s of idleness. |
| Repeating the controller's new tests | 915 | nothing |
| Repeating the crates' own tests | 3,300 | nothing |
| `TIDEWATER_STUTTER=1000` in `acceptance` | 819 | [review 1180](bugs/review-1180-stale-copy-kept-for-a-late-answer.md), a missing lock in `fake-virsh`, the starved standby below, and a failover that was refused |
| A drive that stalls, in `acceptance` | 1,640 | the starved standby again, two tests in which the product rightly reacted to the stall, and a refused NBD handshake |
| The same, in the controller's tests | 651 | Two tests took an unknown outcome for a failure. The embedded registry of those tests is now in memory. |

The stalling drive was ext4 on a loop device, whose file lay on a second ext4. Freezing that second one for up to 4 s, about every 6 s, stalls the device and not its page cache. `TMPDIR` puts the rigs there.

Reading raised about twenty suspicions, and most were wrong, because the product already waited. It missed both of the product's races. Stopping daemons found the most for the least time.

A timeout in the dashboard's test of 40,000 disks was first put down to load. The test could click a host's link before that link had the search in it, and then waited for ever.

## The starved standby

`a_standby_keeps_up_while_moves_from_many_hosts_fill_its_own_hosts_link` failed under both kinds of pause, and the first guess was that the pauses were to blame. It then failed 2 of 8 plain runs, and 1 of 4
in memory. A trace showed the standby getting almost nothing for up to eight seconds, also with 14f354d1. The alert fires at 5 s, so the test had been passing narrowly.

| build | runs | the standby's greatest lag in each run, s | the moves' time, s |
| --- | --- | --- | --- |
| 14f354d1 | 6 | 2.1 to 6.2 | 27 to 31 |
| before | 6 | 4.0 to 6.7 | 26 to 30 |
| a limited move has 250 ms in flight, and not 4 MiB | 19 | 2.0 to 4.8 | 24 to 30 |
| 80 ms | 20 | 1.2 to 5.2, with relapses | 25 to 32 |
| 130 ms | 7 | 1.8 to 3.8 | 25 to 29 |
| 250 ms, late from 0.5 s, and a share even for a silent standby | 7 | 0.8 to 2.3 | 31 to 36 |
| **130 ms, four reports a second, and a share from the first moment** | 20 | 1.8 to 2.3 | 27 to 28 |

A host slows its senders by reading slowly, which does nothing until their data in flight has filled its sockets. Five times 4 MiB is ten seconds of that link. The host also learnt of the lag only once a second,
and then kept no share until the starved standby had got a frame through. Those last two changes were measured only together.

The lower threshold was rejected, because it slows moves for standbys that are well. The new bound applies only below about 30 MB/s. Forty runs at once, at a load of 550, were too noisy to tell the earlier variants apart, and six of them failed.

## A write just before a failover

An owner now gives its sync standby up if that keeps a guest waiting for about 0.7 s. Eight tests wrote to such a disk, failed its owner at once, and expected a promotion. With `TIDEWATER_STUTTER=1000`
it was rightly refused in 3 of 49 runs. Always waiting for the standby would also have let one pass that is not synchronous at all. So `keeping_sync` waits only if the epoch has risen, which is how a standby is given up.
One of 55 runs still failed afterwards. The standby had answered just after it was given up, and the owner's claim reached the registry 0.4 s late, between the test's look and its kill.

## What remains

- A failover to eight asynchronous standbys was refused once, while daemons were being stopped. A standby was probably not current at that instant.
- An NBD handshake through a third host was closed once, on the stalling drive. The look-up of the disk probably outlasted its 2.5 s.
- The tests of waiting moves still fail if the first move's destination stops for 2 s, because the second move then rightly starts.
- Torture draws a new seed for each run, so it can find something new in any run.

# Finding racy tests by making them slow

Date: 2027-01-08. Status: in use, as `TIDEWATER_DAWDLE`.

## The problem

Two runs of CI in a row failed on new tests that had always passed before. The second waited until a stale copy was counted as reclaimable. But its host had just been refused space, so the leader discarded the copy within milliseconds of counting it. The test passed only if its next command came first.

## The options

| option | result |
| --- | --- |
| Run the suite again under load. | A run takes 17 minutes of 32 cores, and the test had passed in each. Load slows the daemons as much as the test, so their order seldom changes. |
| Retry a test that fails. | That would hide the product's races with the tests'. |
| Have the rig pause at random before each command and each wait. | With pauses of up to 0.5 s the test failed in three runs of six. It costs no CPU time. |

The test now waits until the guest's writes find room, and then checks that the copy has gone. That state lasts, and is what a user wants from it.

One run of all 822 acceptance tests with pauses of up to 1.5 s, at a load of up to 280, failed only `calm::a_standby_keeps_up_while_moves_from_many_hosts_fill_its_own_hosts_link`, which needs a rate. A run meets each race with a chance of about one in three, so it does not show that there are no others.

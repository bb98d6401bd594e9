# An evacuation whose source was lost listed nothing as blocked

Date: 2027-01-08. Status: fixed.

A run of torture ended with an evacuation that had one disk left, listed nothing as blocked, and did not end in 150 s. The disk's copy on the emptied host was missing, and `copy_missing` fired. Only that message of the run was kept,
so the cause comes from reading the code, and from a test that shows the same answer.

An evacuation took its reasons from the planner, and the planner gives reasons only for moves that it has yet to admit. A move that lost its source later had its own alert, but its evacuation looked healthy until the move gave up
after ten minutes. The same held for a move that was stuck for any other reason. Torture looks at endings only after its last round, so it needs an emptied host in just that round.

| option | verdict |
| --- | --- |
| Have the planner give reasons for admitted moves too | Each such disk would raise a second alert, beside that of its move. |
| **Ask the function that writes the move's alert** | Chosen. An order lists a disk as blocked at once if its source is lost, and otherwise whenever its move's alert fires. |

The reverse gap is closed too. A step that was refused in every round was listed, but raised no alert. It now counts as an obstacle.

The test is `a_disk_whose_copy_is_lost_in_the_middle_of_its_move_is_blocked`.

## The rest of the kind

A disk that torture writes off in its last round is never deleted, so any state of a lost owner can reach the check of endings. Going through all that keeps an intent from ending found three more silent waits.

| wait | now |
| --- | --- |
| The owner is lost after its standby was replaced, and before it has given the old one up. The evacuation had nothing left, and never ended. | The disk is blocked, with an alert. |
| The disk's move was aborted, and its standby cannot leave. Only the abort was listed, which holds nothing up. | Both reasons are listed. |
| A registry that has gone back names a stale copy as the owner. Its standby's replacement waited with no alert. | Such an owner counts as one that does not serve. |

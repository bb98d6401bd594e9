# Only the order that made a move steers it

Date: 2027-01-08. Status: in force. The rule is now applied by [one function for each group](reconciler.md).

## The problem

A disk has room for one move, and six kinds of order can want it. The planner gave a disk the options of the evacuation of its host, a return could overwrite those, and any move of any evacuation counted as
the planner's. Machines had a ranking of their own. Review 630, 634 and 791 each added a special case, and review 794, 795 and 813 were what those left.

## The options

| option | why not |
| --- | --- |
| Add three more special cases. | Each earlier one had left a remainder. |
| The order that came first keeps the disk. | A paused return would hold up an evacuation for days. |
| A higher order takes any move over, with its copy. | That releases holds which are not its own, as in review 813. |
| A higher order withdraws the other's move, and starts its own in the next round. | If it then finds no host, a prepared copy has been thrown away for nothing. |
| **A higher order replaces a move that has not begun, in the transaction that starts its own.** | This was built. |

## The rule

`planner/precedence.rs` ranks the claims to a disk by five things in turn: whether the order is a failover, whether its move has been admitted, whether it can go on, its kind, and whether it has made the present move.
A move only ever raises its own order, and nothing else in the ranking depends on who has the disk. So two orders cannot take a disk from each other in turn. The planner, `move start`, `vm move` and the choice of a machine's order all
call that one function. It knows nothing of how orders are stored, so a wish of any other kind needs only a place in `OrderKind`.

A move that gives way ends as withdrawn, and so does one that a failover or a roll call ends. Only `move abort` and `standby promote` leave an aborted move, which spares its disk.

Three things were not obvious.

- **A VM's disks count as admitted together.** Their promotions are admitted one by one, as their comparisons end. A higher order could otherwise take the last, and the first would leave alone.
- **Disks that follow their machine are stored like a `vm move`,** but no operator has asked for that. They rank below an evacuation, which they could otherwise block for good if their host is full.
- **A return that waits for its host comes last, even behind the return of an earlier evacuation.** That one takes the disk to where it began, and the later one would then take it away again. So it leaves such a disk alone.

## What it costs

An evacuation waits for a return's move that has begun, and for its hold. A move that gives way but is not replaced stays, and nobody steers it.
A standby's replacement still does not name its order. Whether any order wants it is worked out in each round ([finding 12](bugs/finding-12-cancellation-leaves-a-replacement.md)).

## How it is checked

`precedence.rs` in the planner's tests has the table of all 11 by 11 orders, for both states of a move. The file of that name in the API tests plays pairs through a controller.

# A log of events that outlives its leader

Date: 2027-01-08.

## The problem

The log was in the leader's memory, and named nobody. A rollout reboots the controllers' own hosts, so it would have lost its history several times. The question after a night's work is "who ordered that, and what happened next?"

## The options

The figures are arithmetic, for 6,000 moves. Each has about seven events of 300 bytes.

| option | what it costs | verdict |
| --- | --- | --- |
| a key for each event | 42,000 more commits beside the handoffs' own, which share etcd's log and its syncs | No. |
| each event in the transaction of its change | A handoff's commit grows. Most states of a move have no transaction at all. | Only for orders. |
| all events in batches | 12.6 MB, or seven minutes at 32 KiB a second. One evacuation pushes all else out of any bounded log. | Only for what is rare. |
| a file on each controller, copied between them | Nothing in etcd, but a second protocol of replication, and controllers would no longer be disposable. | No. |
| read the ends of moves from their history | Nothing, since every move's end is stored already. Its earlier states are lost with the leader. | For moves. |

## What was built

- **An order** is written in the transaction that carries it out, so no change lacks its author, whenever the leader dies. It adds one key and no commit. The gate describes the request, and `Controller::decide` adds it,
  so a new route needs nothing. If a handler has stored its change in another way, the gate records the order afterwards. Refusals and dry runs change nothing, and are left out.
- **Moves** add nothing to the registry. A handoff is an agent's call, and is no order.
- **The rest** is one commit a second at most, of 32 KiB at most. A leader that is killed loses what it had yet to store, which is usually a second's. One that only loses etcd keeps them for its next term.
  If 5,000 are waiting, further ones are dropped, and an event says so.

The registry keeps 50,000 orders and 20,000 other events, which is about 20 MB. They are counted apart, because otherwise a flapping alert would erase who did what.

## Wrong guesses

- Listing the stored past and then the leader's memory looked simplest. But an event has two times, that of its decision and that of its announcement, so some appeared twice at the seam. Each event now has one source.
- A new leader announces every host and alert again. Storing that would have cost a tenth of the log at each election with 2,000 hosts, so repeats are dropped.
- An order is kept as its method, path and body. A sentence for each route would read better, and would be missing for each new one.

# Noticing a dead NBD client while its queue is full

Date: 2027-01-04. Status: in force.

## The problem

The server learned of a hang-up only by reading to the end of the stream. With 256 requests in progress, or its memory used up, it
stops reading. A guest that died then, with its writes waiting at a closed gate, was not noticed, and those writes landed when the gate
opened, over its successor's, in 10 runs of 10.

## The options

| option | verdict |
| --- | --- |
| Read ahead into a buffer | It finds the end only if the rest fits, and any bound can be exceeded. |
| Check the socket on a timer | The gate can open between two checks, so the promise would rest on a clock. |
| Always watch the socket for `EPOLLRDHUP` | It doubles the events for every packet. It also drops the last requests of a client that sends them, says goodbye and closes its sending side, as libnbd may. |
| **Watch only while not reading** | Chosen. It costs one descriptor for each connection that has ever been full. |

On a hang-up the server cancels the requests that wait, and never starts those that are unread. The owner's end of a forwarded session
runs the same loop, had the same flaw, and has the same fix.

## What is left

- TCP delivers a close only after the data ahead of it. If a dead client's own kernel still holds unsent requests, the server cannot
  know of its death until it sends a reply, and by then the requests in progress have landed. This needs a client that keeps more in
  flight than the server's limit plus its receive buffer. A successor with another attachment is safe even then, because of
  [the fence](fencing.md).
- The vhost-user server does not have this flaw: it watches its socket whatever its load. It lets a dead hypervisor's requests finish,
  and makes the next hypervisor on the socket wait for them. Cancelling them instead would be worse, because a request that has been
  forwarded could then overtake the next hypervisor's. A successor that uses the same attachment over NBD does not wait.

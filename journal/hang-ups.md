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

## Noticing is not enough

A review showed that the queue need not be full. If the thread that serves a guest stalls, or its agent is paused, the guest's last
write waits in the socket with the close behind it. The thread wakes and makes that write, after the successor's. One write of 4 KiB was
enough, both on a direct connection and on a forwarded session. The first version of this entry knew only of two narrower cases: a
client whose close is stuck behind requests that it never sent, and a dead hypervisor's requests, which are left to finish.

The missing rule is an order between connections. **A connection's first write waits until every older connection to the same agent,
disk and attachment whose client has hung up has ended.** The successor looks at the older sockets itself, so the rule does not depend on
the threads that serve them.

| option | verdict |
| --- | --- |
| Check for a hang-up before each write | It adds a system call to every write, and the thread can stall just after the check. |
| Let a new connection end the older ones | Clients may use several connections at once. |
| Have every write hold a lock that a successor takes | It adds a lock to every write, and misses the writes that are still unread. |
| **The successor polls the older sockets before its first write** | Chosen. It costs a descriptor for each connection, and later writes only test a flag. |

TCP delivers a close only after the data ahead of it, so an older connection with unread bytes may be dead without showing it. The
successor waits until that client has been sent a reply and 50 ms have passed without a reset, or until its socket has stayed empty for
as long. The stall itself may last for any time. My first rule ended the wait as soon as the socket was empty, and a test failed in its
second run: the server had drained the socket, and the dead client's kernel was about to refill it. A forwarded session is cleared as soon
as it is empty, because a forwarding host always closes with a reset. A client whose send buffer is full is alive, and is not waited for,
or a reader that has been paused could freeze a writer. A live client that is busy can delay another connection's first write by 50 ms.

A dead hypervisor's requests are still left to finish. If they were cancelled, one that had been forwarded could overtake the successor's.

## What is left

A successor with another attachment is safe in all of these cases, because of [the fence](fencing.md).

- The server cannot know of a death that the network has not told it of: the client's machine has vanished, its reset is late, or its
  unsent requests are still arriving and the socket happens to be empty at the successor's first look.
- A successor that connected before the dead guest did, or that had already written, does not wait.
- With plain exports, a successor on another host waits only for what has reached the owner.

# A dead client's writes

Date: 2027-01-05. Status: in force.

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

If the thread that serves a guest stalls, the guest's last write waits in the socket with the close behind it. The thread wakes and makes
that write, after the successor's. TCP also delivers a close only after the data ahead of it, and never if the client's machine has died.

Our first answer made a new connection's first write look at the older sockets, and wait while one had hung up or held unread bytes. A
client counted as alive once it had outlived a reply by 50 ms. That was a guess, and it failed in two ways, each with a single write:

- The forwarding agent gave up on a write that it had already sent, as soon as its guest hung up. The connection then looked finished, and
  the write reached the owner after the successor's flush (3 runs of 3).
- The socket was empty at the successor's look, and the dead client's kernel delivered the write afterwards.

The missing rules are these. **A write has ended only when the owner has answered it or it has been revoked. And once a newer connection
has written, an older one may start no write until its client has proved that it is alive.**

## Revoking forwarded writes

| option | verdict |
| --- | --- |
| The dead guest's connection waits for the owner's answer | The answer may never come, and the connection would hold up its successor for as long. |
| Each request carries its connection's number, and the owner refuses all but the newest | Clients may use several connections at once. The number would also have to be stored, and passed on in a handoff. |
| **Sessions carry a number, which the forwarding agent raises when it gives up on a write** | Chosen. It also replaced the session's id and its count of attempts. |

All the sessions of one host, disk and attachment share the number. The agent sends a write only on a session with the current number, and the
owner serves such a session only after it has ended those with lower numbers, and those of the agent's other runs. Nothing is stored: a
restart of the owner closes every session, and after a handoff the former owner's gate refuses for good. The cost is that a guest which
dies in the middle of a write makes the attachment's other connections dial the owner again.

## Proving that a client is alive

| option | verdict |
| --- | --- |
| A new connection ends the older ones | nbdcopy and fio use several at once, and a flush must cover all of them. |
| Wait some time for a reset | No time is long enough. |
| A TCP keepalive | A closed socket that still has data to send answers it. |
| The client reuses a request's cookie, so it has seen a reply | libnbd never reuses one. |
| **Send new data, and wait until it is acknowledged** | Chosen. A closed socket must answer new data with a reset. A Unix socket needs no probe, because it shows a close at once. |

NBD has no ping, and the write cannot be answered before it is made. But every reply begins with the same four bytes, so the server sends
some of those early. For that, a client that asked for structured replies now gets one for a write too, which the specification allows. The first
probe sends two segments, because Linux delays the acknowledgement of one. We tried this with libnbd, nbdcopy, fio and `qemu-img`, and not with the kernel's client.

The pause has moved from the new connection to the older ones. These are single runs on a busy machine, of a debug build against a release build.

| on loopback | guessing | proving |
| --- | --- | --- |
| an older connection's next write, after a newer one has written (median of 30) | 0.1 ms | 2.2 ms |
| one connection, random writes of 4 KiB at depth 32 | 173,000 a second | 170,000 |
| four such connections, while another client connects, writes and leaves as fast as it can | 220,000, and at worst 55 ms | 52,000, and at worst 6 ms |

A write counts as begun while its probe is out, or a stream of new connections could keep it waiting for ever. So a client whose machine
has vanished could hold up the next new connection. In that case alone it is disconnected, after 5 s.

## When the probes run out

A write that is run in pieces for lack of memory has no reply between them, so it can be probed only three times. At first the later pieces
were let through, so as not to punish a live client for a busy host. A test then made a dead client's fourth piece land over its successor's
flushed write. Such a client is now disconnected. That takes an empty pool of memory, and four new connections that write during one request.

The other option was to make the newer connection wait for the whole request. But a client that sends its payload slowly could then hold up
every successor, and would have to be disconnected after some time anyway.

## A goodbye is not a hang-up

A reading suspected that `NBD_CMD_DISC` let a dead client's write escape these rules. It did not, in 27 tries with one agent paused. The fault
was the opposite: the server took every goodbye for a hang-up. A write that was forwarded, or was waiting for a probe, was dropped without a reply,
although its client was waiting for one. With libnbd, a write that was followed at once by `nbd_shutdown` failed in that way.

The server now finishes those requests, and watches the socket meanwhile. If the client closes its sending side, as libnbd does, the server
probes it. A client that has died answers with a reset, and that is a hang-up.

## What is left

A successor with another attachment is safe in all of these cases, because of [the fence](fencing.md).

- A TCP proxy acknowledges the probe in its client's place.
- With plain exports on two hosts, the owner's probe reaches only the forwarding agent, which must have noticed its guest's death.
  It does not notice in time if the guest's machine has died, or if the guest said goodbye, closed its sending side, read the probe and then died.
- A client that closes its sending side while the server has no room to read is taken to have hung up, even if a goodbye is among the unread requests.
- A successor that connected before the dead guest did is not ordered after it. Nor are a successor's reads before its first write.

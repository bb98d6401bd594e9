# One deadline covered all of a name's addresses

Date: 2027-01-08. Findings: finding 8 and review 1150. Status: fixed.

## How it showed

A host advertised a name with an IPv6 and an IPv4 address, and a firewall dropped IPv6. No move to it ever connected.

## Cause

Addresses were tried in turn under one deadline, so a silent first address used it up every time. HTTP had the same fault in another form. The library races the two families, but shares its 5 s
among the addresses of one family, and an agent gives a report up after 2.5 s. etcd and `join` take only IP addresses, so they never had it.

## Options

| option | verdict |
| --- | --- |
| Give each address its own deadline, in turn | Every caller has a deadline around the dial, such as the 5 s of a peer's handshake, and each would have to grow with the number of addresses. A forwarded guest would stall for one deadline at each new route. |
| Remember the address that worked | It needs state that expires, and the first dial still fails. |
| **Race them, with a head start of 100 ms each** | Chosen, in `transport/dial.rs`. Each attempt keeps its whole 10 s, and a silent family costs one head start. |

The HTTP library takes no connector of ours, only a resolver. So for a name with several addresses the resolver runs the same race, and returns the winner. That costs one more TCP handshake for each connection.

## Full-size packets

`doctor` only opened a connection, which a switch with too small an MTU lets through. It now writes one MTU of zeroes to each peer, and waits 3 s for that kernel to acknowledge any of it.
An echo in the peers' protocol would test both directions at once, but not against an older agent, and ICMP is often filtered apart from TCP. Running `doctor` on the other host tests the way back.

## What is left

An address that accepts a connection and then says nothing still wins the race.

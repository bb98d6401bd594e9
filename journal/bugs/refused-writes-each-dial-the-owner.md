# Refused writes each dialled the owner

Date: 2027-01-10. Status: fixed.

## How it showed

Torture with TLS and the seed 3914949765 reported `GuestStalled` and `NoRecovery`, on a machine with a load of about 200. A plain guest had sent 400 writes at once to an attached disk, through a host that did not own it.
They were refused one by one over 24 s. Every newer plain connection on that host waited for them, as it must for a predecessor's writes. The attached guest was served throughout, and nothing was lost.
A second report, with the seed 1509644021, had 200 such writes that took 23 s. That host had become the owner meanwhile, so plain guests on all hosts waited.

## The cause

A host does not forward a write that is likely to be refused, because one that got no answer could only be failed. It first asks the owner whether the disk is still attached. Each write asked for itself, on a new connection and under one lock,
and again after it had looked for a rival. So 256 writes took 512 connections in series.

## The fix

An answer now serves every write that was waiting when its question was asked. A later write asks again, so none is refused after a detach has ended. The story `exports/refused_writes_each_dial_the_owner.py` counts the connections, which are now 3 to 6.

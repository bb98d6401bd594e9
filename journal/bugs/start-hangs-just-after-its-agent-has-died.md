# `virsh start` hangs if its agent has just died

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

The hook admitted the boot, and QEMU waited for the socket without a limit.

## Cause

The controller still had the host's report of that socket.

## Fix

The controller asks the host's agent for a report, and admits the domain only once it has one from after the request. Otherwise the hook fails within its ten seconds.

## Cost and remainder

Each admission waits for one report. An agent that dies after that report and before QEMU connects still makes the start wait until it is back.

## Test

The story of the same name.

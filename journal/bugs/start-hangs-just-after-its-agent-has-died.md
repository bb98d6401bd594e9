# `virsh start` hangs if its agent has just died

Date: 2027-01-09. Found by: independent testing of libvirt. Status: open.

## How it showed

The hook admitted the boot, and QEMU waited for the socket without a limit.

## Cause

The controller still had the host's report of that socket.

## Fix

None has been tried. The admission could wait for a later report.

## Test

The story of the same name.

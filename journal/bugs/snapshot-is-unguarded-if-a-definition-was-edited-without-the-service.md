# A snapshot is unguarded if its definition was edited without the service

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

While the service was down, a VM on NBD was edited to vhost-user and got a snapshot. Its next boot dropped the overlay.

## Cause

A disk was watched only if the service had seen the two definitions differ before the snapshot.

## Fix

The service and the hook also watch a disk that lies under an overlay while the stored definition names it directly. A block copy in that time leaves no such trace.

## Test

The story of the same name.

## Cost

Nothing.

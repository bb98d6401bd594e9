#!/bin/sh -e
# Reboots the host $1, which must have no VMs, and returns once it has booted again.
boot_id() { ssh "$1" cat /proc/sys/kernel/random/boot_id 2>/dev/null; }

[ -z "$(ssh "$1" virsh list --name)" ]
before=$(boot_id "$1")
ssh "$1" systemctl reboot || true
until now=$(boot_id "$1") && [ "$now" != "$before" ]; do sleep 1; done

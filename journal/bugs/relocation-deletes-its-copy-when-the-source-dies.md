# A relocation deletes its copy when the source dies

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

A failing drive died in the last step of a relocation. The agent deleted the whole copy on the sound drive.

## Cause

The commit failed, and the kernel's cache still showed the old identity. That won, and the marked directory was deleted before the winner had been opened.

## Fix

A marked directory with an identity goes only after the other's drive has made a durable write. After `host retire-drive --force` it is opened.

## Test

The story of the same name.

## Cost

Nothing.

# A look at a suspended server's volume cost its memory

Date: 2027-01-10. Found by: a model, testing OpenStack and libvirt. Status: fixed.

## How it showed

After one `qemu-img info`, Nova refused every resume.

## Cause

The driver asked for the run's sealed name only at the resume, when the look's run had replaced it.

## Fix

The driver notes that name straight after the save, and hands over from the holder's latest run.

## Test

The story.

## Cost

A suspension waits for its run's end. If no controller answers then, a later look still costs the memory.

# Archives were imported as raw disks, and a sound qcow2 file was called damaged

Date: 2027-01-08. Findings 21 and 22. Status: fixed.

## How it showed

An OVA and a fixed VHD became raw disks, with exit 0. A qcow2 file that ends inside its last cluster was refused with a pointer to `qemu-img check`, which finds nothing wrong with it.

## Cause

The probe knew only what QEMU probes for, and QEMU takes all else for raw. Most compressed files were refused only because their size was no multiple of 512, with a message that misled.

## Fix

`agent/host/import/format.rs` also knows the common archives and compressors, tar's header without a signature, and a VHD's footer. `--format raw` still overrides it.

The qcow2 file is still refused, but the message says that it may have been cut short, and how to convert it if it is whole. Reading the missing part as zeroes, as QEMU does, would turn a broken download into a disk with no error.

## Test

`archives_compressed_files_and_fixed_vhds_are_recognized`, and `an_image_that_was_cut_short_is_not_taken_to_end_in_zeroes`.

## Remainder

A format with no signature, such as Brotli or an encrypted stream, cannot be told from a raw disk.

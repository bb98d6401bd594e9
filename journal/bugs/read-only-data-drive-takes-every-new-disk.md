# A read-only data drive took every new disk

**Found by** independent testing of drives.

**How it showed.** The only drive of an empty host went read-only. No alert fired, and each new disk was placed there and failed.

**Cause.** Only drives with a label were checked, and a lone `--data` has none.

**Fix.** `Drive::check` uses the file `host` of a drive that has no label.

**Test.** `lab/defects/drives/read_only_data_drive_takes_every_new_disk.py`.

**Cost.** The check of drives now also runs on a lone `--data`.

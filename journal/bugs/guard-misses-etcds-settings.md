# The guard missed settings of etcd's

Date: 2027-01-10. Status: fixed. Found by reading etcd's bug reports.

## How it showed

With `ETCD_WAL_DIR`, the guard started a member at once, which could then vote from old data. With `--config-file`, a revoked key still wrote after the guard had restarted etcd to shut it out.

## Cause

The guard looked for the log only below the data directory. And with a configuration file, etcd ignores every flag and variable, and so the guard's list.

## Fix

The guard reads etcd's settings as etcd does. It honours `--wal-dir`, and refuses a configuration file or another data directory than its own. A script can hide settings from it, so it also stops a member that works without a log where the guard expects one.

Honouring a configuration file would take a parser of YAML and a rewritten copy of the file, and was not tried.

## Test

`each_setting_that_moves_etcds_files_is_honoured_or_refused`, and the stories `guard_ignores_a_member_with_its_own_wal_dir.py` and `revocation_misses_an_etcd_with_a_config_file.py` in `audit/security`.

## Cost

A member with a configuration file does not start again until it has flags or variables. A script that hides such a file, and keeps the log in place, is not noticed.

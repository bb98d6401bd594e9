# Revocations in turn took etcd's majority

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

Two controllers were revoked in turn, or one while another machine was down. Each command exited 0, and the registry stopped.

## Cause

The check counted the members that this one revocation would refuse, and took all others to work.

## Fix

It counts the members that would be left: those that answer, and that no revocation covers. The transaction expects their entries unchanged, so two commands at once cannot both pass.
A member that is down can always be revoked. One that runs cannot while etcd needs it, even if its key is stolen.

## Test

The story of the same name.

## Cost

A running member cannot be revoked while etcd needs it, even if its key is stolen.

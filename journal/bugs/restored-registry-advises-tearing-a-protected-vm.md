# A restored registry advises tearing a protected VM

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: open.

## How it showed

The registry's backup was from before `vm protect`, and the owner was lost. The advised forced starts gave the VM a state that it never had.

## Cause

Only the record says that a VM has a common point.

## Fix

None has been tried.

## Test

The story of the same name.

# Calling off an import can destroy the operator's file

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

`disk delete` was given while `disk import --move` was filling. The import ended while the deletion waited for reports, so the file was removed and the disk deleted.

## Cause

The deletion did not notice that the disk had come to exist since the request.

## Fix

The deletion of a filling disk waits for no reports. If such an import has ended all the same, the deletion is refused.

## Tests

The story is `deleting_a_filling_import_destroys_the_operators_file`.

## Cost

A deletion is refused if the import ends before it does.

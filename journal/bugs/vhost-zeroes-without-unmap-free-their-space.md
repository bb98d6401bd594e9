# Zeroes without `unmap` freed their space on vhost-user

Date: 2027-01-09. Found by independent testing of the clients. Status: fixed.

## How it showed

A guest zeroed 8 MiB without that flag. Once its host was full, it could not overwrite them.

## Cause

The server dropped the flag.

## Fix

Such a request overwrites the range's data with zeroes, and leaves its holes alone.

## Cost and remainder

It takes as long as writing that data.

## Tests

`zeroes_free_no_space_without_the_flag_unmap` is in `vhost`.

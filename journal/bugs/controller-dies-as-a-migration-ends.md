# A guest waited for a controller as its imported file was replaced

Date: 2027-01-10. Finding: review 923. Status: fixed.

A file that version 9 had imported was copied under its running guest. The copy was then opened anew, and had to win an epoch, which needs a controller. If the last one died in that moment, the guest waited.

The file is now [copied before it is served](../stopped-clusters.md#imported-files), so there is no second opening under a guest. The story cannot be set up any more, and is retired.
`an_imported_file_is_never_opened_for_use` in `volume/tests/parted_images.rs` shows that no such copy can be opened. The cost is that the guest waits for the whole copying.

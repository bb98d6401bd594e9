# Tidewater guessed what others had done to an imported file

Date: 2027-01-08. Findings: review 141, 303, 706 and 811.

## How it showed

- **303.** A program had a file on NFS open when it was imported, and later overwrote a flushed write.
- **141.** An older image that was copied over an imported file was taken for an edit, and served.
- **706.** An edit within 3 s of a crash was taken for the agent's own write, and never reached the standby.
- **811.** `host wait --safe` ended before the file had its digest, so a recovery refused the untouched file.

## Cause and fix

The image was its operator's file. [It is now the agent's own](../own-images.md). A disk that is still in place has its replicas compared after every stop but an orderly one, which ends 706 there too.
141 and 303 last for such a disk until its migration. Root can also overwrite the agent's own image while a crashed agent has no sample. That half of 141 is a case of [ownership 23](../limits.md#ownership-23).

## Tests

`imports::nothing_that_is_done_to_the_file_after_its_import_reaches_the_disk` covers 141 and 303, and `returns::an_imported_disk_is_recovered_from_a_host_that_lost_power_as_soon_as_it_was_safe`
covers 811. Both fail on 14f354d1, the second because its recovery depends on the file at all. `in_place::an_edit_just_after_a_crash_reaches_the_standby` covers 706. It needs
an upgrade, so it cannot be run on 14f354d1, where the story of 706 shows the defect.

## Tests and stories that were replaced or retired

| old check | new check |
| --- | --- |
| 27 stories of edits, reverts, hangs and reuse of an imported file | The same scripts with `in-place`: 14f354d1 imports, every daemon is upgraded, and the story goes on. Waits for `digest`, `released` and `final-checkpoint` became waits for `retired` or `host wait --safe`. |
| Those stories' controls, in which an untouched file is recovered from | They hold without `in-place`. In place the file is always refused. |
| `template_is_read_from_a_reused_import` limited the old owner's rack | It limits the new owner's too, because the copy now starts again from there at once. |
| `recover_reads_an_import_that_was_left_while_cut_off` wanted "has been changed" | It wants "been changed". |
| `move_blames_contact_for_bad_sector` and `guest_fills_xfs_and_its_disk_is_wedged` damaged or filled the file | They import with `--move`, so the image is that same file. |
| `safe_before_the_digest_of_a_moved_import` waited for `released` before it stopped the host | It stops the host at once. |
| `return_waits_for_a_dead_third_host` (review 761), and two tests of the controller's API about digests | Retired. No host compares a file with a digest. |
| `return_skips_import_behind_a_link` (review 255), and its acceptance test | Retired. No disk goes back into a file. |
| `reverted_images`, and the tests of files in place in `imports`, `templates`, `timeouts`, `fallbacks`, `hung_drives` and `protected_disks` | The same checks on a disk that 14f354d1 has imported. Five of `imports` became four in `in_place`. |
| `disk recover` of a reverted file gave its old data | It is refused, and an import of a copy gives that data. |
| Seven tests in `returns`: a changed or reverted file is not recovered from or returned into, and an unchanged one is | `in_place::a_file_that_its_disk_has_left_is_neither_recovered_from_nor_written_by_a_return`, and two tests in which an imported disk returns and is recovered whatever happens to its file. |
| `an_edit_of_an_imported_file_that_a_power_cut_has_hidden_reaches_the_standby` | The story of review 142 with `in-place`. |
| Three tests in `protected_disks`: the file becomes the standby, or does not on another volume | A disk in place is copied on any volume, and the former owner's own image becomes the standby. |
| Two tests in `hung_drives` wrote to block 0 of a hung drive | They write to block 1. An own image has a sample of its last flushed block, and withdrawing that waits for the drive. |
| `disks`: the disk is its file, and a second import of it is refused | The disk equals its file, keeps its holes, and never changes it. |
| `parted_images`: a file in place keeps its backlog after a kill, and counts as reused only if edited | It loses its backlog after any kill, and counts as given back as soon as its copy is stale. |
| The simulation's final checkpoint fits after a power cut (mutant `unsynced-final-checkpoint`) | The evacuated image has its data after a power cut (mutant `unsynced-retired-image`). |
| Torture's fault `ImportVolumeRolledBack` | Retired. No disk depends on that volume, and `reverted_images` covers those in place. |
| The outside check's trials of P113 and P114 | They check that a revert of the file changes nothing, and what `--move` refuses. |

## The second reader's verdict

The table was checked against the changes of the stories, the acceptance tests, `parted_images`, torture and the outside trials. Each replacement is as strict as the product's new rules allow.

- **Reviews 761 and 255** are rightly retired. No report has the field that the return waited for, and no path leads a disk back into a file.
- **`ImportVolumeRolledBack`** is rightly retired, because torture has no version that imports in place. What is lost is that revert at random moments beside other faults. `reverted_images` keeps five fixed cases.
- **P113 and P114** still hold for a disk in place, and no trial judges them. `in_place` and `reverted_images` test both on disks that 14f354d1 has imported, and the outside check's page now says so.
- **A kept copy that is in place** was a dead end. Its alert said to run `disk recover`, that said to import a copy, and `disk import`, which now copies, refused the file with no advice. The data was
  whole, and both messages now name `cp -a`.
- **No more code for imported files could be proved dead.** What remains is reached by a disk in place, by a record of version 9 or by a stored format.

# A failed migration lost a disk whose imported file had been deleted

Date: 2027-01-09. Status: fixed. Found by the review of the last release.

If the last step of a migration failed, the agent removed its draft and closed the imported file. A file that its operator had already deleted was then gone, and the disk with it.

The agent now keeps such a file open, and repeats the migration until it succeeds. The guest waits meanwhile, and an alert says that the agent must not be stopped. The disk is still lost if the copy could not even be flushed.

The tests are `the_failed_migration_of_a_deleted_file_can_be_repeated` and `in_place::a_deleted_file_is_kept_open_until_its_migration_has_succeeded`.

## Cost

The guest waits until the migration succeeds, and the agent must not be stopped meanwhile.

# The controller's four crates

## The problem

At 7fea7fea the controller was one crate of 69,000 lines. Of its 45 top-level modules, 33 formed one cycle. The store called
decisions, and `Fleet` imported 13 modules. A comment said that a function of a `Cluster` does no I/O, and nothing checked that.

## What was done

The crates are `planner`, `cluster`, `policy` and `controller`. The references between all top-level items were listed, and a layout
was changed until few of them pointed upward. Folders by subject could not be kept whole, because each subject had three heights: facts that
everybody reads, decisions, and a view that reads everybody. With `facts/` below the subjects and `views/` above them, 25 references between files
still pointed upward in `policy`, and 20 of its modules formed one cycle. Moving six more files and a few helpers left only cycles of two modules.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where do decisions go that take the lock many times, such as a rollout's survey? | In `policy`, behind the trait `Reader`. A published view can implement that too. | In `controller`. That would have kept eight files without any I/O beside the sockets. |
| Where does soundness go? | In `cluster`, because `Cluster::is_owner_lost` needs the flaws. | In `policy`. Dozens of callers of that method would have changed. |
| How does `ApiError` become a response? | `cluster` has a feature `axum`, since only its own crate may implement the trait. | A wrapper in `controller`, which would have changed how every handler returns. |
| What do the golden files call the moved types? | `controller::`, as before. `lab/formats/src/source.rs` has the former names. | New names. The comparison with the previous release goes by name, and would have seen every entry as gone. |

## What is left

- `cluster` depends on tokio for one `Notify` and one `oneshot::Sender` in the leader's soft state. Asking whether a copy is sound records
  that question, behind a lock of its own, so that one look-up has an effect. `policy` does not depend on tokio itself.
- Decisions still read the wall clock and draw random ids.
- `Fleet` still has every subject's memory, though only as data.
- Some small decisions are still beside their loops and handlers, as in `controller/reconciler/planning.rs` and `controller/http/`.
- `cluster` and `policy` allow public items without comments. About 380 had none, most of them fields.

## The volume's cycle grew back

The stamped log and the snapshots joined 13 of the volume's top-level modules into one cycle again, since nothing checks that within a crate. Two references had caused most of it.
The checksums read the logs of owners and standbys after a crash, and now ask a trait for that. The state file took the whole verdict on a copy's files, and now holds its stamp and takes two fields.
The largest cycles of `controller`, `volume` and `agent` then had four modules each, counted from their `crate::` paths without tests.

//! What a prepared evacuation may do to its moves: it hands no disk over until it is started, and its
//! moves end early only if something has asked for that.

use tidewater_rig::Move;

use super::handoffs::Handoffs;
use crate::history::{Command, DiskHistory, History, Order, Outcome, SECOND, Seen, Span};

/// Every operator's commands that may have taken effect. An evacuation concerns every disk, but is
/// recorded only with the disk whose operator ordered it.
fn commands(history: &History) -> impl Iterator<Item = &Command> {
    let all = history.disks.values().flat_map(|disk| &disk.commands);
    all.filter(|command| !matches!(command.outcome, Outcome::Refused(_)))
}

fn evacuation_id(job: &Move) -> Option<String> {
    Some(job.other.get("evacuation")?.as_str()?.to_owned())
}

/// Whether the move that was seen at its `end` belongs to an evacuation that was prepared, and that
/// nobody can have started by then.
pub(super) fn is_only_prepared(end: &Seen<Move>, history: &History, handoffs: &Handoffs) -> bool {
    let preparation = evacuation_id(&end.value).map(Order::Prepare);
    let preparing = commands(history).filter(|it| Some(&it.order) == preparation.as_ref());
    let since = preparing.map(|command| command.span.start).min();
    since.is_some_and(|start| {
        let within = Span {
            start,
            end: end.span.end,
        };
        start < within.end && handoffs.first_evacuation(&end.value.from, within).is_none()
    })
}

/// Whether a move that was aborted during `life` names a cause that an operator has given. Any move may
/// end with its evacuation, but only a background move gives way to other commands.
pub(super) fn has_given_way(
    end: &Seen<Move>,
    life: Span,
    disk: &DiskHistory,
    history: &History,
    handoffs: &Handoffs,
) -> bool {
    let job = &end.value;
    let says = |text: &str| job.error.as_ref().is_some_and(|error| error.contains(text));
    if says("its evacuation was cancelled") {
        let cancellation = evacuation_id(job).map(Order::Cancel);
        return commands(history)
            .any(|it| Some(&it.order) == cancellation.as_ref() && it.span.start < life.end);
    }
    let was_ordered = |prefix: &str| {
        disk.commands.iter().any(|command| {
            let fits = match &command.order {
                Order::Other(what) => what.starts_with(prefix),
                order => matches!(order, Order::Hold(_)) && prefix == "move start",
            };
            match command.outcome {
                Outcome::Done => fits && command.span.overlaps(life),
                Outcome::Unknown(_) => fits && command.span.extended(60 * SECOND).overlaps(life),
                Outcome::Refused(_) => false,
            }
        })
    };
    let until_end = Span { start: 0, ..life };
    let is_evacuated = |to: &String| {
        says(&format!("{to} is being evacuated"))
            && handoffs.first_evacuation(to, until_end).is_some()
    };
    job.other.get("background").is_some_and(|it| it == true)
        && (says("took its place") && was_ordered("move start")
            || says("was chosen for the disk's standby") && was_ordered("standby add")
            || job.to.as_ref().is_some_and(is_evacuated))
}

//! New disks that are made beside whatever else a drill does: from a VM's common point, from a standby's
//! own point, or from a template that is in use.

use crate::{
    Claim,
    record::Floor,
    trial::{HOSTS, Trial, pick, sleep_ms},
};

/// Makes, reads and deletes one copy of `disks` after another, until the guests are stopped. Several disks
/// are those of the VM `web`.
pub(super) fn keep_making(trial: &Trial, disks: &[&str]) {
    for number in (1..).take_while(|_| trial.is_running()) {
        let (name, disk) = (format!("new{number}"), pick(disks));
        let mut pairs = vec![(disk, name.clone())];
        let (claim, line) = match fastrand::u8(..4) {
            0 => (
                Claim::StandbyIsAPoint,
                format!("disk recover {disk} --as {name}"),
            ),
            1..3 if disks.len() > 1 => {
                pairs = Vec::from_iter(disks.iter().map(|disk| (*disk, format!("{name}-{disk}"))));
                (
                    Claim::VmPointIsCommon,
                    format!("vm recover web --as {name}"),
                )
            }
            _ => {
                let line = format!("disk create {name} --from {disk} --host {}", pick(&HOSTS));
                (Claim::TemplateCopyIsAnInstant, line)
            }
        };
        let command = trial.command(&line);
        let floor = match claim {
            Claim::TemplateCopyIsAnInstant => Floor::AcknowledgedBefore(command.span.start),
            _ => Floor::None,
        };
        if !command.is_done() || trial.collect(claim, &command, floor, &pairs).is_err() {
            trial.count("new disks that were refused or could not be read");
            for (_, name) in pairs {
                trial.command(&format!("disk delete {name} --force"));
            }
        }
        sleep_ms(200..2000);
    }
}

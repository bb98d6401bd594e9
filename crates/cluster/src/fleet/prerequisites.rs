//! Passes on to every host's libvirt service what the cluster's domains need of their destinations.
//!
//! The answers come with the services' reports, so a plan never waits for one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewater_api::libvirt::{Prerequisite, PrerequisiteId};

/// Every report repeats each answer, so few questions are asked. The rest are about files that hardly any
/// hosts use, such as each VM's own ISO for cloud-init. Those are taken to be on no other host.
const QUESTIONS_MAX: usize = 128;
/// A processor with 200 features takes about half of this.
const QUESTION_BYTES_MAX: usize = 20_000;

type Listed = BTreeMap<PrerequisiteId, Prerequisite>;

/// The prerequisites in the hosts' latest reports.
#[derive(Clone, Debug, Default)]
pub struct Prerequisites {
    /// Each prerequisite, and how many hosts have it in their reports.
    all: HashMap<PrerequisiteId, (Prerequisite, usize)>,
    /// Processors first, and then the files that most hosts use.
    ranked: BTreeSet<(bool, Reverse<usize>, PrerequisiteId)>,
    pub asked: BTreeSet<PrerequisiteId>,
}

impl Prerequisites {
    /// Notes that a host's report has the `new` prerequisites in place of the `old`. Returns whether that has
    /// changed the questions.
    pub fn replace(&mut self, old: &Listed, new: &Listed) -> bool {
        if old == new {
            return false;
        }
        for (listed, step) in [(old, -1), (new, 1)] {
            for (&id, prerequisite) in listed.iter().filter(|(id, it)| is_sound(**id, it)) {
                let is_file = matches!(prerequisite, Prerequisite::File(_));
                let before = self.all.remove(&id).map_or(0, |(_, hosts)| hosts);
                self.ranked.remove(&(is_file, Reverse(before), id));
                let hosts = before.saturating_add_signed(step);
                if hosts > 0 {
                    self.all.insert(id, (prerequisite.clone(), hosts));
                    self.ranked.insert((is_file, Reverse(hosts), id));
                }
            }
        }
        let first = self.ranked.iter().take(QUESTIONS_MAX).map(|(.., id)| *id);
        std::mem::replace(&mut self.asked, first.collect()) != self.asked
    }

    pub fn is_asked(&self, id: PrerequisiteId) -> bool {
        self.asked.contains(&id)
    }

    /// The questions for the services' orders.
    pub fn asked(&self) -> Listed {
        (self.asked.iter().map(|id| (*id, self.all[id].0.clone()))).collect()
    }
}

/// Whether a question may be passed on. One host must not be able to change what another has asked.
fn is_sound(id: PrerequisiteId, prerequisite: &Prerequisite) -> bool {
    let json = serde_json::to_vec(prerequisite);
    json.is_ok_and(|json| json.len() <= QUESTION_BYTES_MAX) && prerequisite.id() == id
}

#[cfg(test)]
mod tests {
    use super::*;

    fn files(names: impl IntoIterator<Item = usize>) -> Listed {
        let files = (names.into_iter()).map(|name| Prerequisite::File(format!("/{name}.iso")));
        files.map(|file| (file.id(), file)).collect()
    }

    #[test]
    fn a_file_that_several_hosts_use_is_asked_for_however_many_others_there_are() {
        let (mut questions, none) = (Prerequisites::default(), Listed::new());
        let (many, common) = (files(0..5000), files([7, 8, 9]));
        questions.replace(&none, &many);
        questions.replace(&none, &common);
        assert_eq!(questions.asked().len(), QUESTIONS_MAX);
        assert!(common.keys().all(|id| questions.is_asked(*id)));
        assert!(questions.replace(&many, &none));
        assert_eq!(questions.asked(), common);
    }
}

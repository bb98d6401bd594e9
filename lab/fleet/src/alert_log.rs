//! Counts the alerts that have fired. It reads the controllers' logs, so it misses none, however brief and whoever led.

use std::collections::BTreeMap;

use anyhow::Result;
use tidewater_rig::{Cluster, Role};

use crate::figures::Figures;

/// How much of each controller's log has been read.
#[derive(Debug, Default)]
pub(crate) struct AlertLog(BTreeMap<String, usize>);

impl AlertLog {
    /// Prints how many alerts of each kind have fired since the last call, and the first of each.
    pub(crate) fn describe(
        &mut self,
        cluster: &Cluster,
        target: Option<usize>,
        figures: &Figures,
    ) -> Result<()> {
        let mut kinds = BTreeMap::<_, (usize, String)>::new();
        for node in cluster.with_role(Role::Controller) {
            let (log, read) = (node.log()?, self.0.entry(node.name().into()).or_default());
            let news = log.get(std::mem::replace(read, log.len())..);
            let lines = news.unwrap_or_default().lines();
            for line in lines.filter(|it| it.contains("state=\"firing\"")) {
                let kind = line.split(' ').find_map(|it| it.strip_prefix("kind="));
                let kind = kinds.entry(kind.unwrap_or_default().to_owned());
                kind.or_insert_with(|| (0, line.to_owned())).0 += 1;
            }
        }
        let count = kinds.values().map(|(count, _)| count).sum::<usize>() as f64;
        match target {
            Some(target) => figures.at_most("alerts that have fired", count, target as f64),
            None => figures.note("alerts that have fired", count),
        }
        for (kind, (count, first)) in kinds {
            println!("    {count} {kind}, such as: {first}");
        }
        Ok(())
    }
}

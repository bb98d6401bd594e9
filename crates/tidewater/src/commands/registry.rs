//! The `registry` commands, which back up and restore the registry.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{self, Path, PathBuf};

use anyhow::Context;
use clap::Subcommand;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::access::Access;
use crate::output::Output;

#[derive(Debug, Subcommand)]
pub(crate) enum RegistryCommand {
    /// Save the whole registry, as it is at one instant
    Backup {
        /// The backup's file
        file: PathBuf,
    },
    /// Fill a new, empty store from a backup. Start the controllers on it afterwards
    Restore {
        /// The backup's file
        file: PathBuf,
        /// The store to fill, written as for `tidewater controller --store`
        #[arg(long, value_name = "DIR|etcd://IP:PORT[,IP:PORT...]")]
        store: String,
    },
}

impl RegistryCommand {
    pub(crate) async fn run(self, access: &Access, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::Backup { file } => {
                let shown = file.display();
                save(&access.client()?.backup_registry().await?, &file)
                    .with_context(|| format!("cannot write the backup to {shown}"))?;
                output.answer(
                    &json!({ "path": file }),
                    format!("Saved the registry in {shown}."),
                )
            }
            Self::Restore { file, store } => {
                let backup =
                    fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
                tidewater_controller::restore(&store, &access.security()?, &backup).await?;
                let text = format!("Restored. Start the controllers with --store {store}.");
                output.answer(&json!({ "store": store }), text)
            }
        }
    }
}

/// Writes the backup durably, through a rename. A crash leaves either the previous file or the
/// whole new one.
fn save(backup: &Value, file: &Path) -> anyhow::Result<()> {
    let file = file.canonicalize().or_else(|_| path::absolute(file))?;
    let is_special = file.symlink_metadata().is_ok_and(|it| !it.is_file());
    anyhow::ensure!(!is_special, "it is no regular file, and no link to one");
    let directory = file.parent().context("give a file's name")?;
    let draft = NamedTempFile::new_in(directory)?;
    let mut writer = BufWriter::new(draft.as_file());
    serde_json::to_writer(&mut writer, backup)?;
    writer.flush()?;
    drop(writer);
    draft.as_file().sync_all()?;
    draft.persist(&file)?;
    Ok(File::open(directory)?.sync_all()?)
}

//! `events` and `registry`.

use std::io::{BufWriter, Write};
use std::path::{self, Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use tempfile::NamedTempFile;
use tidewater_api::{Client, ClientError};

use crate::output::{Output, remark};

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Args)]
pub(crate) struct Follow {
    /// Start from a cursor that --once gave, instead of from now
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Print one batch and a cursor. Without this, --json prints a value a line, for ever
    #[arg(long)]
    once: bool,
}

impl Follow {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        let mut batch = client.events(self.after.as_deref()).await?;
        if self.once {
            return output.show(&batch);
        }
        loop {
            if batch.missed {
                remark("Some events were missed: list again what you are keeping track of.");
            }
            for event in &batch.events {
                if !output.stream(event)? {
                    return Ok(());
                }
            }
            batch = loop {
                match client.events(Some(&batch.cursor)).await {
                    Err(ClientError::Unknown(reason)) => remark(reason),
                    answer => break answer?,
                }
                tokio::time::sleep(RETRY_DELAY).await;
            };
        }
    }
}

#[derive(Debug, Subcommand)]
pub(crate) enum RegistryCommand {
    /// Save the whole registry, as it is at one instant
    Backup { file: PathBuf },
    /// Say that the registry was restored, which freezes each disk until its hosts have reported
    NewGeneration,
}

impl RegistryCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::Backup { file } => {
                let shown = file.display();
                save(&client.backup_registry().await?, &file)
                    .with_context(|| format!("cannot write the backup to {shown}"))?;
                output.answer(&json!({ "path": file }), format!("Saved the registry in {shown}."))
            }
            Self::NewGeneration => output.show(&client.new_generation().await?),
        }
    }
}

/// A crash leaves the last backup or this one, never a part.
fn save(backup: &Value, file: &Path) -> anyhow::Result<()> {
    let file = path::absolute(file)?;
    let directory = file.parent().context("give a file's name")?;
    let draft = NamedTempFile::new_in(directory)?;
    let mut writer = BufWriter::new(draft.as_file());
    serde_json::to_writer(&mut writer, backup)?;
    writer.flush()?;
    drop(writer);
    draft.as_file().sync_all()?;
    draft.persist(&file)?;
    Ok(std::fs::File::open(directory)?.sync_all()?)
}

//! `disk limit` and `disk stats`.

use std::time::Duration;

use clap::{ArgGroup, Args};
use tidewater_api::units::{BadQuantity, parse_count, parse_duration};
use tidewater_api::{Client, LimitDisk};
use tidewater_ownership::DiskName;

use super::values::Cap;
use crate::output::Output;

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("limits").required(true).multiple(true))]
pub(crate) struct Limit {
    /// The disk's name
    disk: DiskName,
    /// The most reads, writes and trims in a second, or `none`
    #[arg(long, value_name = "COUNT", value_parser = parse_iops, group = "limits")]
    iops: Option<Cap>,
    /// The most that is read and written together, such as 100MB, or `none`
    #[arg(long, value_name = "RATE", group = "limits")]
    bandwidth: Option<Cap>,
}

fn parse_iops(text: &str) -> Result<Cap, BadQuantity> {
    match text {
        "none" => Ok(Cap(None)),
        _ => parse_count(text).map(Some).map(Cap),
    }
}

impl Limit {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        let zero_for_none = |Cap(limit)| limit.unwrap_or(0);
        let request = LimitDisk {
            iops: self.iops.map(zero_for_none),
            bytes_per_second: self.bandwidth.map(zero_for_none),
        };
        output.show(&client.limit_disk(&self.disk, &request).await?)
    }
}

#[derive(Debug, Args)]
pub(crate) struct Stats {
    /// The disk's name
    disk: DiskName,
    /// Count only what happens in this time from now, such as 5s [default: all since the disk came
    /// to its host, or its agent started]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    over: Option<Duration>,
}

impl Stats {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        let mut stats = client.disk_stats(&self.disk).await?;
        if let Some(time) = self.over {
            tokio::time::sleep(time).await;
            let earlier = stats;
            stats = client.disk_stats(&self.disk).await?;
            stats.subtract(&earlier);
        }
        output.show(&stats)
    }
}

//! A connection to a backup's export that outlasts a restart of its agent.
//!
//! The export's name has the backup's id, so a new connection reaches the same instant or is refused.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidewater_device::{Reply, Request};
use tidewater_nbd::{Client, ClientError};
use tidewater_ownership::BackupName;
use tidewater_transport::Security;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::silence::Silence;

/// It is a judgement.
const CONNECT_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Connection {
    uri: String,
    since: Option<BackupName>,
    security: Security,
    client: Mutex<Option<Arc<Client>>>,
}

impl Connection {
    /// With `since`, the export's holes are what has not changed since that backup.
    pub(super) fn new(uri: &str, since: Option<&BackupName>, security: &Security) -> Self {
        Self {
            uri: uri.to_owned(),
            since: since.cloned(),
            security: security.clone(),
            client: Mutex::default(),
        }
    }

    /// Returns the client, or a new one in place of a `lost` one.
    pub(super) async fn client(&self, lost: Option<&Arc<Client>>) -> std::io::Result<Arc<Client>> {
        let mut client = self.client.lock().await;
        if let Some(client) = client
            .as_ref()
            .filter(|it| !lost.is_some_and(|lost| Arc::ptr_eq(it, lost)))
        {
            return Ok(Arc::clone(client));
        }
        let new = match &self.since {
            Some(since) => {
                Client::connect_for_changes(&self.uri, since.as_str(), &self.security).await?
            }
            None => Client::connect(&self.uri, &self.security).await?,
        };
        Ok(Arc::clone(client.insert(new.into())))
    }

    /// Tries for as long as the `silence` allows.
    pub(super) async fn execute(&self, request: Request, silence: &Silence) -> Result<Reply> {
        let persist = async {
            let mut lost = None;
            loop {
                match self.client(lost.as_ref()).await {
                    Ok(client) => match client.execute(request.clone()).await {
                        Err(ClientError::Disconnected) => lost = Some(client),
                        reply => return Ok(reply?),
                    },
                    Err(error)
                        if matches!(
                            error.kind(),
                            ErrorKind::NotFound | ErrorKind::PermissionDenied
                        ) =>
                    {
                        return Err(error.into());
                    }
                    Err(_) => {}
                }
                sleep(CONNECT_INTERVAL).await;
            }
        };
        silence.bound(persist).await?
    }
}

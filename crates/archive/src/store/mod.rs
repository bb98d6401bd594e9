//! Opens the store that a URL names.

pub(crate) mod owner;
mod s3;
pub(crate) mod window;

use anyhow::{Context, Result, bail, ensure};
use object_store::ObjectStore;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use url::Url;

use self::owner::Owner;

#[derive(Debug)]
pub(crate) struct Store {
    pub(crate) objects: Box<dyn ObjectStore>,
    /// The user who must be given what this process stores.
    pub(crate) owner: Option<Owner>,
}

impl Store {
    /// Opens `s3://BUCKET/PREFIX` or `file:///DIRECTORY`. A directory is made if it `may_be_new`.
    pub(crate) fn at(text: &str, may_be_new: bool) -> Result<Self> {
        let unknown = || format!("{text} is not s3://BUCKET/PREFIX or file:///DIRECTORY");
        let url = Url::parse(text).ok().with_context(unknown)?;
        ensure!(
            url.query().is_none() && url.fragment().is_none(),
            "{text} has a ? or a #. Write those as %3F and %23"
        );
        // The parser would take a relative path from the root directory.
        let is_absolute = (text.split_once(':')).is_some_and(|(_, rest)| rest.starts_with('/'));
        ensure!(is_absolute, unknown());
        ensure!(
            url.username().is_empty() && url.password().is_none() && url.port().is_none(),
            "an archive's URL has no user, password or port. Give those in AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL"
        );
        match url.scheme() {
            "file" => {
                let directory = url.to_file_path().ok().with_context(unknown)?;
                if may_be_new {
                    std::fs::create_dir_all(&directory)
                        .with_context(|| format!("cannot make {text}"))?;
                }
                let cannot = || format!("cannot open {text}");
                let store = LocalFileSystem::new_with_prefix(&directory).with_context(cannot)?;
                Ok(Self {
                    objects: Box::new(store.with_fsync(true)),
                    owner: Owner::of(&directory).with_context(cannot)?,
                })
            }
            "s3" => {
                let bucket = s3::open(url.host_str().with_context(unknown)?)?;
                Ok(Self {
                    objects: Box::new(PrefixStore::new(bucket, Path::from_url_path(url.path())?)),
                    owner: None,
                })
            }
            _ => bail!(unknown()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_is_refused_if_any_part_of_it_would_be_ignored_or_misread() {
        for url in [
            "file:./backups",
            "file:backups",
            "file://host/backups",
            "s3://id:secret@vault/prod",
            "s3://vault:9000/prod",
            "s3://vault/prod?a",
        ] {
            let error = Store::at(url, false).unwrap_err().to_string();
            assert!(
                !error.contains("cannot") && !error.contains("secret"),
                "{url}: {error}"
            );
        }
    }
}

//! Keys in a file of the AWS tools' format. It is read for each request, so whatever renews them needs no restart.

use object_store::{CredentialProvider, aws::AwsCredential};
use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc};

const MAX_FILE_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub struct CredentialsFile {
    pub path: PathBuf,
    pub profile: String,
}

impl CredentialsFile {
    pub fn read(&self) -> io::Result<AwsCredential> {
        let (text, heading) =
            (stepwise_files::read_text(&self.path, MAX_FILE_BYTES)?, format!("[{}]", self.profile));
        let lines = text.lines().map(str::trim).skip_while(|line| *line != heading).skip(1);
        let pairs = lines.take_while(|line| !line.starts_with('[')).filter_map(|line| line.split_once('='));
        let values =
            BTreeMap::from_iter(pairs.map(|(name, value)| (name.trim().to_lowercase(), value.trim())));
        let value = |name: &str| values.get(name).filter(|value| !value.is_empty()).map(|it| it.to_string());
        let needed = |name| {
            value(name).ok_or_else(|| {
                io::Error::other(format!("{} has no {name} under {heading}", self.path.display()))
            })
        };
        Ok(AwsCredential {
            key_id: needed("aws_access_key_id")?,
            secret_key: needed("aws_secret_access_key")?,
            token: value("aws_session_token"),
        })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for CredentialsFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let failed =
            |error: io::Error| object_store::Error::Generic { store: "archive", source: error.into() };
        self.read().map(Arc::new).map_err(failed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_profiles_keys_are_those_in_the_file_now() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let keys = CredentialsFile { path: file.path().into(), profile: "books".into() };
        assert!(keys.read().unwrap_err().to_string().ends_with("has no aws_access_key_id under [books]"));
        for id in ["first", "renewed"] {
            let own = format!("[books]\r\naws_access_key_id = {id}\r\naws_secret_access_key=a=\r\n");
            std::fs::write(
                &file,
                format!("[default]\naws_access_key_id=no\n{own}[next]\naws_session_token=no"),
            )
            .unwrap();
            assert_eq!(
                keys.read().unwrap(),
                AwsCredential { key_id: id.into(), secret_key: "a=".into(), token: None }
            );
        }
    }
}

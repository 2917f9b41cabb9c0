//! The secret that opens the plain listener.

use super::Viewer;
use axum::http::{HeaderMap, header};
use base64::prelude::{BASE64_STANDARD, Engine};
use stepwise_types::Hash;

/// Only its hash is compared, so the time that takes says nothing of the secret.
#[derive(Clone, Copy)]
pub struct Token(Hash);

impl Token {
    pub fn new(secret: &str) -> Self {
        Self(Hash::of(secret.as_bytes()))
    }

    pub fn viewer(&self, headers: &HeaderMap) -> Viewer {
        if shown(headers) == Some(self.0) { Viewer::Operator } else { Viewer::Stranger }
    }
}

/// The hash of a bearer token, or of the password that a browser or a URL gives with any user name.
fn shown(headers: &HeaderMap) -> Option<Hash> {
    let (scheme, value) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let login = BASE64_STANDARD.decode(value.trim()).ok()?;
        return login.splitn(2, |byte| *byte == b':').nth(1).map(Hash::of);
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| Hash::of(value.trim().as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_whole_secret_counts_as_a_token_or_a_password() {
        let opens = |value: &str| {
            let headers = HeaderMap::from_iter([(header::AUTHORIZATION, value.parse().unwrap())]);
            Token::new("secret").viewer(&headers) == Viewer::Operator
        };
        let basic = |login| format!("Basic {}", BASE64_STANDARD.encode(login));
        assert!(
            ["Bearer secret", "bearer  secret", &basic(":secret"), &basic("ann:secret")]
                .into_iter()
                .all(opens)
        );
        assert!(
            !["secret", "Bearer secre", "Bearer ", "Basic secret", &basic("secret:")].into_iter().any(opens)
        );
    }
}

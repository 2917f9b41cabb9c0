//! Ed25519 keys that stay in a hardware security module. A key file names one by its PKCS#11 URI (RFC 7512).

use crate::files::read_text;
use anyhow::{Context, Result, bail, ensure};
use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
};
use percent_encoding::percent_decode_str;
use std::{
    collections::BTreeMap,
    env,
    str::FromStr,
    sync::{Mutex, PoisonError},
};
use stepwise_types::{PublicKey, Signature};

pub(crate) const SCHEME: &str = "pkcs11:";

const PIN_VARIABLE: &str = "STEPWISE_PKCS11_PIN";
const MAX_PIN_BYTES: usize = 1024;

const ATTRIBUTES: [&str; 10] = [
    "token",
    "serial",
    "manufacturer",
    "model",
    "object",
    "id",
    "type",
    "module-path",
    "pin-source",
    "pin-value",
];

/// The attributes of a PKCS#11 URI.
pub struct KeyUri(BTreeMap<&'static str, Vec<u8>>);

impl FromStr for KeyUri {
    type Err = anyhow::Error;

    /// No error quotes the text, which may hold a PIN.
    fn from_str(text: &str) -> Result<Self> {
        let rest = text.strip_prefix(SCHEME).context("it is no PKCS#11 URI")?;
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let mut attributes = BTreeMap::new();
        for part in path.split(';').chain(query.split('&')).filter(|part| !part.is_empty()) {
            let known =
                ATTRIBUTES.iter().find_map(|name| Some((*name, part.strip_prefix(name)?.strip_prefix('=')?)));
            let (name, value) =
                known.with_context(|| format!("the URI may have only {}", ATTRIBUTES.join(", ")))?;
            ensure!(
                attributes.insert(name, percent_decode_str(value).collect()).is_none(),
                "the URI has {name} twice"
            );
        }
        Ok(Self(attributes))
    }
}

impl KeyUri {
    fn text(&self, name: &str) -> Option<String> {
        self.0.get(name).map(|bytes| String::from_utf8_lossy(bytes).into_owned())
    }

    fn pin(&self) -> Result<String> {
        let Some(source) = self.text("pin-source") else {
            let pin = self.text("pin-value").or_else(|| env::var(PIN_VARIABLE).ok());
            return pin.with_context(|| {
                format!("set {PIN_VARIABLE}, or name the PIN's file as the URI's pin-source")
            });
        };
        let pin = read_text(source.strip_prefix("file:").unwrap_or(&source).as_ref(), MAX_PIN_BYTES)?;
        Ok(pin.trim_end_matches(['\r', '\n']).to_owned())
    }

    /// A wrong PIN counts against a token, so it is never tried on several.
    fn log_in(&self) -> Result<Session> {
        let path = self.text("module-path").context("the URI needs the library's module-path")?;
        let module = Pkcs11::new(&path).with_context(|| format!("cannot load {path}"))?;
        let started = module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK));
        unless_done(started, RvError::CryptokiAlreadyInitialized)?;
        let mut slots = Vec::new();
        for slot in module.get_slots_with_initialized_token()? {
            let token = module.get_token_info(slot)?;
            let facts = [token.label(), token.serial_number(), token.manufacturer_id(), token.model()];
            let fits =
                ATTRIBUTES.iter().zip(facts).all(|(name, fact)| self.text(name).is_none_or(|it| it == fact));
            slots.extend(fits.then_some(slot));
        }
        let session = module.open_ro_session(only(&slots, "tokens")?)?;
        unless_done(session.login(UserType::User, Some(&self.pin()?.into())), RvError::UserAlreadyLoggedIn)?;
        Ok(session)
    }

    fn find(&self, session: &Session, class: ObjectClass, what: &str) -> Result<ObjectHandle> {
        let mut template = vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
        template.extend(self.0.get("object").cloned().map(Attribute::Label));
        template.extend(self.0.get("id").cloned().map(Attribute::Id));
        only(&session.find_objects(&template)?, what)
    }
}

/// A private key in a token.
pub struct TokenKey {
    session: Mutex<Session>,
    private: ObjectHandle,
    pub(crate) public: PublicKey,
}

impl TokenKey {
    pub(crate) fn open(uri: &KeyUri) -> Result<Self> {
        let session = uri.log_in()?;
        let private = uri.find(&session, ObjectClass::PRIVATE_KEY, "private Ed25519 keys")?;
        let public = uri.find(&session, ObjectClass::PUBLIC_KEY, "public Ed25519 keys")?;
        let [Attribute::EcPoint(point)] = &session.get_attributes(public, &[AttributeType::EcPoint])?[..]
        else {
            bail!("the token does not show the public key");
        };
        // Tokens give the 32 bytes either bare or as a DER string.
        let bare = point[..].try_into().ok().or_else(|| point.strip_prefix(&[4, 32])?.try_into().ok());
        Ok(Self {
            public: PublicKey(bare.context("the key is not for Ed25519")?),
            session: session.into(),
            private,
        })
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Result<Signature> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let bytes = self.session.lock().unwrap_or_else(PoisonError::into_inner).sign(
            &mechanism,
            self.private,
            message,
        )?;
        let signature = bytes.try_into().ok().map(Signature).filter(|it| self.public.signed(message, it));
        signature.with_context(|| format!("the token's private key does not belong to {}", self.public))
    }
}

/// Several keys may share a library and a token.
fn unless_done(result: Result<(), Error>, done: RvError) -> Result<(), Error> {
    result.or_else(|error| {
        if matches!(&error, Error::Pkcs11(code, _) if *code == done) { Ok(()) } else { Err(error) }
    })
}

fn only<T: Copy>(found: &[T], what: &str) -> Result<T> {
    let [one] = found else { bail!("the URI must match one, but matches {} {what}", found.len()) };
    Ok(*one)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_uri_is_decoded_and_a_mistyped_one_is_refused_unquoted() {
        let uri: KeyUri =
            "pkcs11:token=first%20bank;id=%01%ff?module-path=/a.so&pin-value=1;2".parse().unwrap();
        assert_eq!((uri.text("token").unwrap(), uri.pin().unwrap()), ("first bank".into(), "1;2".into()));
        assert_eq!(uri.0["id"], [1, 255]);
        for text in ["pkcs11:?pin-valeu=4711", "pkcs11:object=a;object=4711", "pkcs11:4711"] {
            assert!(!text.parse::<KeyUri>().err().unwrap().to_string().contains("4711"));
        }
    }
}

//! Reads the messages that a link brings.

use borsh::BorshDeserialize;
use stepwise_consensus::Link;
use stepwise_types::PublicKey;

/// The next message that decodes.
pub(super) async fn receive<T: BorshDeserialize>(link: &Link) -> (PublicKey, T) {
    loop {
        if let Some(received) = decode(link.recv().await) {
            return received;
        }
    }
}

/// Drops a message that is malformed.
pub fn decode<T: BorshDeserialize>((peer, bytes): (PublicKey, impl AsRef<[u8]>)) -> Option<(PublicKey, T)> {
    let message = borsh::from_slice(bytes.as_ref());
    Some((
        peer,
        message.inspect_err(|error| tracing::debug!(%peer, %error, "dropped a malformed message")).ok()?,
    ))
}

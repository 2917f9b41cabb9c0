//! Stands between a node and its peers, so that a simulation can watch it, slow it or make it lie.

use crate::{app::App, network::Link, roll_call::Message, validator::Network};
use bytes::Bytes;
use std::sync::Arc;

/// Makes consensus call what `wrap` builds around the app that [`Network::vote`] is given.
pub fn wrap_app(network: &mut Network, wrap: impl Fn(Arc<dyn App>) -> Arc<dyn App> + Send + Sync + 'static) {
    network.wrap = Some(Box::new(wrap));
}

/// The link on which a validator that has just started asks its peers what they know.
pub fn roll_call(network: &mut Network) -> &mut Link {
    &mut network.transport.roll_call
}

/// Passes every message that `link` sends through `rewrite`.
pub fn rewrite_sent(link: &mut Link, rewrite: impl Fn(Bytes) -> Bytes + Send + Sync + 'static) {
    link.rewrite = Some(Arc::new(rewrite));
}

/// Loses a newcomer's inquiries, so that no validator answers them.
pub fn drop_inquiries(network: &mut Network) {
    rewrite_sent(roll_call(network), |message| match borsh::from_slice(&message) {
        Ok(Message::Inquiry { .. }) => Bytes::new(),
        _ => message,
    });
}

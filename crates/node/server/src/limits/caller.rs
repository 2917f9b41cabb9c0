//! Who a connection or a request is charged to.

use crate::access::Viewer;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use stepwise_types::PublicKey;

tokio::task_local! {
    static CALLER: Caller;
}

/// Where a request came from.
#[derive(Clone, Copy)]
pub struct Origin {
    pub address: IpAddr,
    /// All ordinary connections were taken. This one serves one request, and only for governance or health.
    pub is_spare: bool,
}

/// Whose share a connection or a request uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caller {
    /// An address that has shown neither the token nor a certificate that counts.
    Stranger(IpAddr),
    Monitor,
    Member(PublicKey),
    /// Followers and auditors have this role too, so each address has a share.
    Operator(IpAddr),
}

impl Caller {
    pub fn new(viewer: Viewer, address: IpAddr) -> Self {
        match viewer {
            Viewer::Stranger | Viewer::Barred(_) | Viewer::Unnamed => Self::Stranger(client(address)),
            Viewer::Monitor => Self::Monitor,
            Viewer::Member(member) => Self::Member(member),
            Viewer::Operator => Self::Operator(client(address)),
        }
    }

    /// Whose request this task is answering. The node's own work counts as one more operator's.
    pub fn current() -> Self {
        CALLER.try_with(|caller| *caller).unwrap_or(Self::Operator(Ipv4Addr::UNSPECIFIED.into()))
    }

    /// Charges all that `request` takes to this caller.
    pub fn asks<F: Future>(self, request: F) -> impl Future<Output = F::Output> {
        CALLER.scope(self, request)
    }
}

/// One IPv6 client has a whole /64.
pub(super) fn client(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

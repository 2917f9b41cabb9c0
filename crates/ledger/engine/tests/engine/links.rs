//! The state keeps the hash of every hundredth header.

use stepwise_fixtures::ledger::{Chain, accounts};
use stepwise_state::Range;

#[test]
fn every_hundredth_header_is_linked_from_protocol_6_on() {
    for protocol in [5, 6] {
        let mut chain = Chain::on_protocol(protocol, &accounts(2, 0));
        chain.idle_until(100);
        let linked = (protocol == 6).then(|| chain.state.header().hash());
        chain.idle_until(102);
        assert_eq!([0, 99, 100, 101].map(|it| chain.state.link(it).unwrap()), [None, None, linked, None]);
        let record = chain.state.tree().get(Range::System, b"link/\0\0\0\0\0\0\0\x64").unwrap();
        assert_eq!(record.as_deref(), linked.as_ref().map(|hash| &hash.0[..]));
    }
}

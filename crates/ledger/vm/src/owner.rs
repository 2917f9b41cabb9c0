//! Where a module's headers have their owner's key.

use crate::{Manifest, totals::is_first_module};
use stepwise_abi::OwnerPlace;
use stepwise_types::Hash;

/// The modules of Marrow in `runtimes/released/` whose headers end with that key. They are older than the section that says
/// so, and reading their rows would make each payment half as dear again. This list is part of protocol 6.
const OWNER_LAST: &[&str] = &[
    "82da742939b1d3cabef0eab9a1611c190cb195b17d27ca3304173464063b66c7", // marrow-v2
    "2b7c0199671466a15b86e15400cdc488211a53031e852e011f4c59fd82be693b", // 0.6.0/marrow-v2-correction
    "b26f74ea40a792ed7c873c4357b78f2f835258de50fb19831a7bc0fc270032cf", // 0.6.0/marrow-v2.1
    "da78ac995bff0fd03873b3a5bc7bf260d18b1a3fe39d7a52da4ff7f765dc41fd", // 0.6.0/marrow-v2
    "5c17e5c82cb954a6668ae7d864bef673daa66b7ebfc910915007a682fc559d93", // 0.6.0/marrow-v3-correction
    "11c6322c3beec37b01adedb04ce24db8266999d4a6752a4f08bc3fdce8960f68", // 0.6.0/marrow-v3
    "95ec52f683a53a9eeb1edaf404d15c085eef507ea3c1ad33afcb168d8c8fd055", // 0.7.0/marrow-v2-correction
    "de94ee83f93ce856d4c404d4cf11f07e41e2c87214fa3ba7a3b2f9f0accafde0", // 0.7.0/marrow-v2.1
    "6deac194f646dc8185e6f72d3e89831d4ca811a895b3a20a576507512ec4ecc7", // 0.7.0/marrow-v2
    "c3fbbd9d900603ad0aae543712c3ff83a2f80dc0541ea3d5ccb3bb5b12b4d1ca", // 0.7.0/marrow-v3-correction
    "c728437b6fb957559f2196ed6ccb0d30671ff54ca2669ed508fe70ae716a03a8", // 0.7.0/marrow-v3
    "9470784d5d5baa9f19b378e26c5a130b85230ad2fdf1dab72a77a7da341baa76", // 0.7.0/marrow-v4.1
    "06b1effae129d8e5db8d85d2970effc53faa0ef5762191cb03a33d5da7618d5f", // 0.7.0/marrow-v4
];

pub(crate) fn owner_place(hash: &Hash, manifest: &Manifest) -> Option<OwnerPlace> {
    let first = is_first_module(hash).then_some(OwnerPlace::After(0));
    let later = OWNER_LAST.contains(&&*hash.to_string()).then_some(OwnerPlace::Before(0));
    manifest.ownership.place.or(first).or(later)
}

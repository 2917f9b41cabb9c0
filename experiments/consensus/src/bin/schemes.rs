//! Certificate size and single-core cost per signature scheme, and Reed-Solomon cost, by committee size.

use commonware_codec::{Decode, Encode};
use commonware_coding::{ReedSolomon, Scheme as _};
use commonware_consensus::{
    marshal::coding::types::coding_config_for_participants,
    simplex::{
        scheme::{self, Scheme, bls12381_multisig, bls12381_threshold},
        types::{Finalization, Proposal, Subject},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    Hasher, Sha256, Signer,
    bls12381::{
        dkg::feldman_desmedt::deal,
        primitives::{
            ops,
            sharing::Mode,
            variant::{MinPk, MinSig, Variant},
        },
    },
    certificate::Attestation,
    ed25519, sha256,
};
use commonware_parallel::Sequential;
use commonware_utils::{
    N3f1,
    ordered::{BiMap, Set},
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::time::Instant;

/// Median of five runs, in milliseconds.
fn timed<T>(mut f: impl FnMut() -> T) -> (T, f64) {
    let once = |_| {
        let start = Instant::now();
        (f(), start.elapsed().as_secs_f64() * 1e3)
    };
    let mut runs: Vec<_> = (0..5).map(once).collect();
    runs.sort_by(|a, b| a.1.total_cmp(&b.1));
    runs.swap_remove(2)
}

fn measure<S: Scheme<sha256::Digest>>(name: &str, n: usize, signer: impl Fn(usize) -> S) {
    let proposal =
        Proposal::new(Round::new(Epoch::zero(), View::new(1000)), View::new(999), Sha256::hash(&[b"block"]));
    let subject = || Subject::Finalize { proposal: &proposal };
    let votes: Vec<_> = (0..n - (n - 1) / 3)
        .map(|i| signer(i).sign::<sha256::Digest>(subject()).expect("signer").encode())
        .collect();
    let (me, mut rng) = (signer(0), StdRng::seed_from_u64(1));
    let (certificate, assemble) = timed(|| {
        let votes = votes.iter().map(|v| Attestation::<S>::decode_cfg(v.clone(), &()).expect("vote"));
        me.optimistic_assemble::<_, sha256::Digest, _, _>(&mut rng, subject(), votes, [], &Sequential)
            .ok()
            .expect("quorum")
    });
    let raw = Finalization::<S, _> { proposal: proposal.clone(), certificate }.encode();
    let (ok, verify) = timed(|| {
        let f = Finalization::<S, sha256::Digest>::decode_cfg(raw.clone(), &me.certificate_codec_config());
        f.expect("certificate").verify(&mut rng, &me, &Sequential)
    });
    assert!(ok);
    println!("n={n} {name}: {} B, votes to certificate {assemble:.2} ms, verify {verify:.2} ms", raw.len());
}

fn multisig<V: Variant>(name: &str, ids: &Set<ed25519::PublicKey>) {
    let mut rng = StdRng::seed_from_u64(2);
    let (secret, public): (Vec<_>, Vec<_>) = ids.iter().map(|_| ops::keypair::<_, V>(&mut rng)).unzip();
    let committee: BiMap<_, _> =
        ids.iter().cloned().zip(public).collect::<Vec<_>>().try_into().expect("distinct");
    measure(name, ids.len(), |i| {
        bls12381_multisig::Scheme::<_, V>::signer(b"x", committee.clone(), secret[i].clone()).expect("member")
    });
}

fn main() {
    let mut data = vec![0; 2_500_000];
    StdRng::seed_from_u64(3).fill_bytes(&mut data);
    for n in [60, 1000, 2000] {
        let keys: Vec<_> = (0..n as u64).map(ed25519::PrivateKey::from_seed).collect();
        let ids = Set::from_iter_dedup(keys.iter().map(|k| k.public_key()));
        measure("ed25519", n, |i| {
            scheme::ed25519::Scheme::signer(b"x", ids.clone(), keys[i].clone()).expect("member")
        });
        multisig::<MinSig>("multisig MinSig", &ids);
        multisig::<MinPk>("multisig MinPk", &ids);
        if n <= 1000 {
            let (out, shares) =
                deal::<MinSig, _, N3f1>(StdRng::seed_from_u64(4), Mode::NonZeroCounter, ids.clone())
                    .expect("deal");
            measure("threshold MinSig", n, |i| {
                let share = shares.values()[i].clone();
                bls12381_threshold::standard::Scheme::signer(b"x", ids.clone(), out.public().clone(), share)
                    .expect("member")
            });
        }

        type Rs = ReedSolomon<Sha256>;
        let config = coding_config_for_participants(n as u16);
        let ((root, shards), encode) = timed(|| Rs::encode(&config, &data[..], &Sequential).expect("encode"));
        let (back, decode) = timed(|| {
            let last = n - config.minimum_shards.get() as usize..n;
            let checked: Vec<_> = last
                .map(|i| Rs::check(&config, &root, i as u16, &shards[i], &Sequential).expect("shard"))
                .collect();
            Rs::decode(&config, &root, checked.iter(), &Sequential).expect("decode")
        });
        assert!(back == data);
        println!(
            "n={n} coding: shard {} B, encode {encode:.1} ms, check and decode {decode:.1} ms",
            shards[0].encode().len()
        );
    }
}

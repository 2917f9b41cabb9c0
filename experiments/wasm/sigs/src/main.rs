//! Ed25519: speed from wire bytes (key parsing included), and batch/single agreement on edge cases.
use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier, Verifier as _, ed25519 as cw};
use curve25519_dalek::{
    Scalar,
    constants::{ED25519_BASEPOINT_POINT as B, EIGHT_TORSION as T},
};
use ed25519_dalek::{self as dalek, Verifier as _};
use sha2::{Digest, Sha512};
use std::time::Instant;

#[derive(Clone)]
struct S {
    k: [u8; 32],
    s: [u8; 64],
    m: Vec<u8>,
} // m = 0x01 'n' body: commonware's namespace framing
fn h(p: &[&[u8]]) -> Scalar {
    let mut d = Sha512::new();
    for x in p {
        d.update(x)
    }
    Scalar::from_bytes_mod_order_wide(&d.finalize().into())
}
/// Signs with torsion point `ta` added to the key and `tr` to R (0 = an ordinary signature).
fn sign(i: u64, ta: usize, tr: usize) -> S {
    let (a, r) = (h(&[b"a", &i.to_le_bytes()]), h(&[b"r", &i.to_le_bytes()]));
    let m = [&[1, b'n'][..], &i.to_le_bytes(), &[7; 90]].concat();
    let (k, rr) = ((B * a + T[ta]).compress().0, (B * r + T[tr]).compress().0);
    S { k, s: [rr, (r + h(&[&rr, &k, &m]) * a).to_bytes()].concat().try_into().unwrap(), m }
}
fn dk(x: &S) -> Option<dalek::VerifyingKey> {
    dalek::VerifyingKey::from_bytes(&x.k).ok()
}
fn ds(x: &S) -> dalek::Signature {
    dalek::Signature::from_bytes(&x.s)
}
fn c(x: &S) -> Option<(cw::PublicKey, cw::Signature)> {
    Some((cw::PublicKey::decode(x.k.to_vec()).ok()?, cw::Signature::decode(x.s.to_vec()).ok()?))
}
type Lib = (&'static str, fn(&S) -> bool, Option<fn(&[S]) -> bool>);
fn dalek_batch(v: &[S]) -> bool {
    let Some(k) = v.iter().map(dk).collect::<Option<Vec<_>>>() else { return false };
    dalek::verify_batch(
        &v.iter().map(|x| &x.m[..]).collect::<Vec<_>>(),
        &v.iter().map(ds).collect::<Vec<_>>(),
        &k,
    )
    .is_ok()
}
fn main() {
    let libs: [Lib; 6] = [
        ("dalek verify", |x| dk(x).is_some_and(|k| k.verify(&x.m, &ds(x)).is_ok()), Some(dalek_batch)),
        ("dalek strict", |x| dk(x).is_some_and(|k| k.verify_strict(&x.m, &ds(x)).is_ok()), Some(dalek_batch)),
        (
            "zebra",
            |x| {
                ed25519_zebra::VerificationKey::try_from(x.k)
                    .is_ok_and(|k| k.verify(&x.s.into(), &x.m).is_ok())
            },
            Some(|v| {
                let mut b = ed25519_zebra::batch::Verifier::new();
                for x in v {
                    b.queue((
                        ed25519_zebra::VerificationKeyBytes::from(x.k),
                        ed25519_zebra::Signature::from(x.s),
                        &x.m,
                    ))
                }
                b.verify(rand::rng()).is_ok()
            }),
        ),
        (
            "consensus",
            |x| {
                ed25519_consensus::VerificationKey::try_from(x.k)
                    .is_ok_and(|k| k.verify(&x.s.into(), &x.m).is_ok())
            },
            Some(|v| {
                let mut b = ed25519_consensus::batch::Verifier::new();
                for x in v {
                    b.queue((
                        ed25519_consensus::VerificationKeyBytes::from(x.k),
                        ed25519_consensus::Signature::from(x.s),
                        &x.m,
                    ))
                }
                b.verify(rand08::thread_rng()).is_ok()
            }),
        ),
        (
            "commonware",
            |x| c(x).is_some_and(|(k, s)| k.verify(b"n", &x.m[2..], &s)),
            Some(|v| {
                let Some(p) = v.iter().map(|x| Some((c(x)?, x))).collect::<Option<Vec<_>>>() else {
                    return false;
                };
                cw::PublicKey::verify_batch(
                    &mut rand::rng(),
                    &p,
                    |_, ((k, s), x)| BatchEntry {
                        namespace: b"n",
                        message: &x.m[2..],
                        public_key: k,
                        signature: s,
                    },
                    &commonware_parallel::Sequential,
                )
            }),
        ),
        (
            "aws-lc-rs",
            |x| {
                aws_lc_rs::signature::UnparsedPublicKey::new(&aws_lc_rs::signature::ED25519, x.k)
                    .verify(&x.m, &x.s)
                    .is_ok()
            },
            None,
        ),
    ];
    let good: Vec<S> = (0..2048).map(|i| sign(i, 0, 0)).collect();
    let mut t = vec![[vec![], vec![], vec![]]; libs.len()];
    for _ in 0..9 {
        for (l, (_, one, batch)) in libs.iter().enumerate() {
            for (j, size) in [1, 64, 2048].into_iter().enumerate() {
                let at = Instant::now();
                match batch {
                    _ if size == 1 => assert!(good.iter().all(one)),
                    Some(b) => assert!(good.chunks(size).all(b)),
                    None => {}
                }
                t[l][j].push(at.elapsed().as_secs_f64() * 1e6 / 2048.);
            }
        }
    }
    // 14 small-order encodings as key and R with s = 0; 63 torsion mixes; 2 plainly bad.
    let mut enc: Vec<[u8; 32]> = T.iter().map(|p| p.compress().0).collect();
    let near_p = |lo, hi| {
        let mut e = [0xff; 32];
        e[0] = lo;
        e[31] = hi;
        e
    };
    let mut one = [0; 32];
    one[0] = 1;
    one[31] = 0x80;
    enc.extend([
        near_p(0xed, 0x7f),
        near_p(0xed, 0xff),
        near_p(0xee, 0x7f),
        near_p(0xee, 0xff),
        near_p(0xec, 0xff),
        one,
    ]);
    let mut edge = vec![];
    for a in &enc {
        for r in &enc {
            edge.push(S { k: *a, s: [*r, [0; 32]].concat().try_into().unwrap(), m: good[0].m.clone() })
        }
    }
    edge.extend((1..64).map(|i| sign(9000 + i as u64, i / 8, i % 8)));
    let (mut wrong, mut big_s) = (good[0].clone(), good[1].clone());
    wrong.m[5] ^= 1;
    let mut carry = 1u16; // s + l = s + (l - 1) + 1
    for (b, l) in big_s.s[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += *b as u16 + l as u16;
        *b = carry as u8;
        carry >>= 8;
    }
    for (l, (name, one, batch)) in libs.iter().enumerate() {
        print!("{name:13}");
        for v in &mut t[l] {
            v.sort_by(f64::total_cmp);
            print!(" {:.1} [{:.1}-{:.1}]", v[4], v[0], v[8]);
        }
        for bad in [&wrong, &big_s] {
            assert!(!one(bad) && !batch.is_some_and(|b| b(&[good[5].clone(), bad.clone()])));
        }
        let differ = batch.map(|b| {
            edge.iter()
                .filter(|e| good.chunks(3).take(16).any(|g| b(&[g, &[(*e).clone()]].concat()) != one(e)))
                .count()
        });
        println!(
            " us | single accepts {}/{} | batch differs on {differ:?}",
            edge.iter().filter(|e| one(e)).count(),
            edge.len()
        );
    }
}

//! Dummy blocks and the application that paces, "executes" and logs them.

use crate::{Opts, Pk, Signing, millis, pace::Slots, usage};
use bytes::{BufMut, Bytes};
use commonware_actor::Feedback;
use commonware_codec::{Buf, Encode, EncodeSize, Error, RangeCfg, Read, ReadExt, Write};
use commonware_coding::ReedSolomon;
use commonware_consensus::{
    Application, Block, BoundedBlock, CertifiableBlock, Heightable, Reporter, Viewable,
    marshal::{Update, ancestry::Ancestry},
    simplex::types::{Activity, Attributable, Context},
    types::{Height, coding::Commitment},
};
use commonware_cryptography::{Digest, Digested, Digestible, Hasher, Sha256, sha256};
use commonware_runtime::Clock;
use commonware_utils::Acknowledgement;
use futures::{StreamExt, channel::mpsc::UnboundedSender};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{
    marker::PhantomData,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

pub type Rs = ReedSolomon<Sha256>;
pub type Coded = Commitment<CodedBody, Rs, Sha256>;

/// Two named types, because a coded block's context names the block type itself.
macro_rules! block {
    ($name:ident, $payload:ty) => {
        #[derive(Clone, Debug)]
        pub struct $name {
            pub context: Context<$payload, Pk>,
            pub parent: sha256::Digest,
            pub height: Height,
            /// The block's slot, in Unix milliseconds.
            pub time: u64,
            pub body: Bytes,
        }
        impl Write for $name {
            fn write(&self, buf: &mut impl BufMut) {
                self.context.write(buf);
                self.parent.write(buf);
                self.height.write(buf);
                self.time.write(buf);
                self.body.write(buf);
            }
        }
        impl EncodeSize for $name {
            fn encode_size(&self) -> usize {
                self.context.encode_size() + 32 + self.height.encode_size() + 8 + self.body.encode_size()
            }
        }
        impl Read for $name {
            type Cfg = usize;
            fn read_cfg(buf: &mut impl Buf, max_body: &usize) -> Result<Self, Error> {
                Ok(Self {
                    context: Context::read(buf)?,
                    parent: sha256::Digest::read(buf)?,
                    height: Height::read(buf)?,
                    time: u64::read(buf)?,
                    body: Bytes::read_cfg(buf, &RangeCfg::from(..=*max_body))?,
                })
            }
        }
        impl Digestible for $name {
            type Digest = sha256::Digest;
            fn digest(&self) -> sha256::Digest {
                let (height, time) = (self.height.get().to_be_bytes(), self.time.to_be_bytes());
                let body = Sha256::hash(&[&self.body]);
                Sha256::hash(&[&self.context.encode(), &self.parent, &height, &time, &body])
            }
        }
        impl Heightable for $name {
            fn height(&self) -> Height {
                self.height
            }
        }
        impl Block for $name {
            fn parent(&self) -> sha256::Digest {
                self.parent
            }
        }
        impl CertifiableBlock for $name {
            type Context = Context<$payload, Pk>;
            fn context(&self) -> Self::Context {
                self.context.clone()
            }
        }
        impl BoundedBlock for $name {
            fn max_encode_size(max_body: &usize) -> usize {
                max_body + 256
            }
        }

        impl<E: Clock> Application<E> for App<$name> {
            type SigningScheme = Signing;
            type Context = Context<$payload, Pk>;
            type Block = $name;
            type Input = ();

            async fn propose(
                &mut self,
                (rt, context): (E, Self::Context),
                mut ancestry: impl Ancestry<$name>,
                _: (),
            ) -> Option<Digested<$name>> {
                let (o, view) = (&self.opts, context.round.view().get());
                if view < o.first_view {
                    return None;
                }
                let parent = ancestry.next().await?;
                // Build and execute first, then hold until the slot.
                let mut body = vec![0; o.body];
                SmallRng::seed_from_u64(view).fill_bytes(&mut body);
                rt.sleep(Duration::from_millis(o.exec_ms)).await;
                let time = (parent.inner().time + o.slot_ms).max(millis(rt.current())).max(o.start_ms);
                if o.hold_in_certify {
                    self.slots.note(view, time);
                } else {
                    rt.sleep_until(UNIX_EPOCH + Duration::from_millis(time)).await;
                }
                let height = parent.height().next();
                let block = $name { context, parent: parent.digest(), height, time, body: body.into() };
                let digest = block.digest();
                Some(Digested::precomputed(block, digest))
            }

            async fn verify(
                &mut self,
                (rt, _): (E, Self::Context),
                mut ancestry: impl Ancestry<$name>,
            ) -> bool {
                let (Some(block), Some(parent)) = (ancestry.next().await, ancestry.next().await) else {
                    // A missing ancestor is not a verdict.
                    return std::future::pending().await;
                };
                let time = block.inner().time;
                if time < parent.inner().time + self.opts.slot_ms {
                    return false;
                }
                // A block from the future is waited for, never refused.
                if self.opts.hold_in_certify {
                    self.slots.note(block.inner().context.round.view().get(), time);
                } else {
                    rt.sleep_until(UNIX_EPOCH + Duration::from_millis(time)).await;
                }
                rt.sleep(Duration::from_millis(self.opts.exec_ms)).await;
                true
            }
        }

        impl Reporter for App<$name> {
            type Activity = Update<$name>;
            fn report(&mut self, update: Update<$name>) -> Feedback {
                if let Update::Block(block, ack) = update {
                    let b = block.inner();
                    let (height, view) = (b.height.get(), b.context.round.view().get());
                    let led = b.context.leader == self.me;
                    let used = if self.opts.simulated { String::new() } else { usage() };
                    (self.log)(format!(
                        "block {height} {view} {} {} {} {used}",
                        block.digest(),
                        b.time,
                        led as u8
                    ));
                    ack.acknowledge();
                    let _ = self.delivered.unbounded_send(height);
                }
                Feedback::Ok
            }
        }
    };
}

block!(PlainBody, sha256::Digest);
block!(CodedBody, Coded);

pub type Log = Arc<dyn Fn(String) + Send + Sync>;

#[derive(Clone)]
pub struct App<B> {
    pub opts: Opts,
    pub me: Pk,
    pub log: Log,
    pub delivered: UnboundedSender<u64>,
    pub slots: Slots,
    pub block: PhantomData<B>,
}

/// Logs certificates, this node's own votes and any evidence of double voting.
#[derive(Clone)]
pub struct Watch<D> {
    pub opts: Opts,
    pub log: Log,
    pub payload: PhantomData<D>,
}

impl<D: Digest> Reporter for Watch<D> {
    type Activity = Activity<Signing, D>;
    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let mine = |p: commonware_utils::Participant| p.get() as usize == self.opts.index;
        let view = activity.view().get();
        let line = match &activity {
            Activity::Notarize(v) if mine(v.signer()) => {
                format!("vote {view} notarize {}", v.proposal.payload)
            }
            Activity::Finalize(v) if mine(v.signer()) => {
                format!("vote {view} finalize {}", v.proposal.payload)
            }
            Activity::Nullify(v) if mine(v.signer()) => format!("vote {view} nullify -"),
            Activity::Notarization(_) => format!("notarized {view}"),
            Activity::Nullification(_) => format!("nullified {view}"),
            Activity::Finalization(f) => {
                if let Some(path) = &self.opts.export_floor {
                    std::fs::write(path, f.encode()).expect("write floor");
                }
                format!("finalized {view} {}", f.encode_size())
            }
            Activity::ConflictingNotarize(_)
            | Activity::ConflictingFinalize(_)
            | Activity::NullifyFinalize(_) => {
                format!("fault {view}")
            }
            _ => return Feedback::Ok,
        };
        (self.log)(line);
        Feedback::Ok
    }
}

//! Starts a node on a machine, as `stepwise node` would.

use super::{Cluster, Settings, Site, console::Reception};
use parking_lot::Mutex;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};
use stepwise_consensus::{Links, Network, hooks};
use stepwise_host::Host;
use stepwise_node::{Node, Role, Storage, Validator};
use stepwise_types::{Height, Protocol, Transaction, encode};
use stepwise_witness::Desk;
use tracing::Instrument;

/// The way to whichever process runs on a machine.
#[derive(Clone, Default)]
pub struct Endpoint {
    process: Arc<Mutex<Option<Process>>>,
    reception: Arc<Mutex<Option<Arc<Reception>>>>,
}

#[derive(Clone)]
struct Process {
    host: Host,
    node: Node,
    has_ended: Arc<AtomicBool>,
}

impl Endpoint {
    /// The node, unless the machine is off.
    pub fn node(&self) -> Option<Node> {
        self.process.lock().as_ref().map(|process| process.node.clone())
    }

    /// Whether the process has ended by itself, to be started again.
    pub fn has_ended(&self) -> bool {
        self.process.lock().as_ref().is_some_and(|process| process.has_ended.load(Ordering::Relaxed))
    }

    /// Runs a request on the machine. Gives nothing if that is off, or goes off meanwhile.
    pub async fn request<F>(&self, request: impl FnOnce(Node) -> F) -> Option<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        // Only the machine's own tasks may hold the node, so that its locks end with it.
        let Process { host, node, .. } = self.process.lock().clone()?;
        let task = host.spawn("request", request(node));
        drop(host);
        task.await
    }

    pub(super) fn reception(&self) -> Option<Arc<Reception>> {
        self.reception.lock().clone()
    }

    pub(crate) fn close(&self) {
        self.reception.lock().take();
        self.process.lock().take();
    }
}

impl Cluster {
    /// Starts a process on a machine that has none.
    pub async fn start(&self, index: usize) {
        let site = &self.sites[index];
        let (host, is_validator) = (site.machine.boot(), site.settings.upstream.is_empty());
        let storage = Storage { options: site.settings.options.clone(), ..site.folders.storage() };
        let node =
            Node::new(host.clone(), self.genesis.clone(), is_validator.then(|| site.identity()), storage);
        let role = match is_validator {
            true => self.validator(&host, &node, index).await,
            false => {
                Role::Follower(site.settings.upstream.iter().map(|&it| self.upstream(&host, it)).collect())
            }
        };
        let has_ended = Arc::<AtomicBool>::default();
        *site.endpoint.process.lock() =
            Some(Process { host: host.clone(), node: node.clone(), has_ended: has_ended.clone() });
        let run = async move {
            node.run(role).await;
            has_ended.store(true, Ordering::Relaxed);
        };
        host.spawn("node", run.instrument(tracing::error_span!("node", n = index)));
    }

    /// Starts a process on each of these machines.
    pub async fn start_all(&self, nodes: &[usize]) {
        for &index in nodes {
            self.start(index).await;
        }
    }

    async fn validator(&self, host: &Host, node: &Node, index: usize) -> Role {
        let site = &self.sites[index];
        let (mut network, mut links) = self.connect(host, index).await;
        if !site.settings.is_unattended {
            host.spawn("operator", self.console(site).attend());
        }
        if let Some((wrap, node)) = site.wrap.clone().zip(Some(node.clone())) {
            hooks::wrap_app(&mut network, move |app| wrap(node.clone(), app));
        }
        let lost = self.lost.clone();
        hooks::rewrite_sent(&mut links.transactions, move |message| {
            let Some(lost) = lost.lock().clone() else { return message };
            let mut batch: Vec<(Height, Transaction)> = borsh::from_slice(&message).unwrap();
            batch.retain(|(_, transaction)| *transaction != lost);
            encode(&batch).into()
        });
        if site.settings.hears_no_assurance {
            hooks::drop_inquiries(&mut network);
        }
        if site.settings.seems_older {
            let (tag, known) = ([0xff_u8; 4], Protocol::known());
            hooks::rewrite_sent(&mut links.governance, move |message| {
                if message.starts_with(&tag) {
                    encode(&(tag, &known[..known.len() - 1])).into()
                } else {
                    message
                }
            });
        }
        if let Some(tamper) = &site.tamper {
            tamper(&mut network, &mut links);
        }
        let custody = self.console(site).custody_on(host).expect("the settings are sound");
        let witness_clock = custody.remote_clock().await.expect("the settings are sound");
        Role::Validator(Box::new(Validator {
            keys: site.keys.clone(),
            network,
            links,
            failed_runs: site.failed_runs,
            keeps_protocol: self.genesis.params.protocol != Protocol::newest()
                && !site.settings.raises_protocol,
            clock_memory: site.machine.clock_memory(),
            witness_clock: witness_clock.map(|clock| Box::new(clock) as _),
        }))
    }

    /// Connects a validator's machine to the others.
    pub async fn connect(&self, host: &Host, index: usize) -> (Network, Links) {
        let site @ Site { machine, keys, settings: Settings { peers, address, .. }, .. } = &self.sites[index];
        let started =
            Network::start_at(host, keys, &self.genesis, machine.address(), peers, address.as_deref());
        let (network, links) = started.await.expect("the keys and addresses are sound");
        let custody =
            Arc::new(self.console(site).custody_on(host).expect("the settings are sound").of_node());
        let desk =
            Desk::new(&site.memory.folder, site.memory.memory.clone(), Some(custody.clone()), |_, _| false);
        let reception = Arc::new(Reception { desk, was_visited: false.into() });
        *site.endpoint.reception.lock() = Some(reception.clone());
        (network.with_witness(self.logged(site.identity(), custody, reception)), links)
    }
}

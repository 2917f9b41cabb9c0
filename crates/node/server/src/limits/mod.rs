//! Every limit on callers. They keep the node's memory, files and threads bounded, and one who floods it delays only itself.
//!
//! Each thing that can run out is shared among [`Caller`]s in one way:
//!
//! | What | Shared by | A caller past its share |
//! |---|---|---|
//! | Connections | [`Seats`] | Loses its oldest |
//! | Requests in hand, and their bytes | A [`Room`] in each [`Lane`] | Is refused |
//! | Requests a second | A `Rate` in each lane | Is refused |
//! | Threads | [`Queues`], which [`Turns`] use for blocking work | Waits behind its own work |

pub mod bounds;
mod caller;
mod lane;
mod queues;
mod rate;
mod room;
mod seats;
mod turns;

pub use caller::{Caller, Origin};
pub use lane::{Lane, admit, busy, discard};
pub use queues::{Queues, in_turn};
pub use seats::{Seat, Seats};

use axum::http::Method;
use bounds::Bounds;
use room::Room;
use std::{collections::BTreeMap, io, num::NonZeroU32};
use stepwise_chain::History;
use stepwise_types::Height;
use turns::Turns;
use utoipa::openapi::Paths;

/// What one node's callers share.
pub struct Limits {
    /// The ordinary connections of each listener.
    pub connections: usize,
    /// Those that waiting requests may hold.
    waiting: Room,
    requests_per_second: NonZeroU32,
    /// The lane of each route that has one, for reading and for posting.
    lanes: BTreeMap<String, [Option<Lane>; 2]>,
    pub intake: Room,
    pub array_elements: Room,
    pub parsing: Turns,
    pub queries: Turns,
    pub proofs: Turns,
    pub blocks: Turns,
    pub feed: Turns,
    pub statements: Turns,
    pub copies: Turns,
    pub messages: Turns,
    pub key_changes: Turns,
    pub system: Turns,
    pub archived: Turns,
}

impl Limits {
    /// For so many `listeners`, whose connections so many `threads` serve. No route has a lane yet.
    pub fn new(listeners: usize, threads: usize, requests_per_second: NonZeroU32) -> io::Result<Self> {
        // Each listener has connections of its own, so no stranger at the public one keeps the operator out.
        let connections = bounds::connections() / listeners;
        Ok(Self {
            connections,
            waiting: Room::new(connections),
            requests_per_second,
            lanes: BTreeMap::new(),
            intake: Room::new(bounds::INTAKE_BYTES),
            array_elements: Room::new(bounds::ARRAY_ELEMENTS),
            parsing: Turns::new(threads),
            // A query may wait for the disk, so more of them run than there are cores.
            queries: Turns::new(2 * std::thread::available_parallelism()?.get()),
            proofs: Turns::new(2),
            blocks: Turns::new(2),
            feed: Turns::new(2),
            statements: Turns::new(4),
            copies: Turns::new(4),
            messages: Turns::new(2),
            key_changes: Turns::new(1),
            system: Turns::new(2),
            archived: Turns::new(4),
        })
    }

    /// Gives these routes one lane to share.
    pub fn add_lane(&mut self, bounds: Bounds, routes: &Paths) {
        let lane = Lane::new(bounds, self.requests_per_second).sharing(&self.waiting, self.lanes.len());
        for (route, methods) in &routes.paths {
            let places =
                self.lanes.entry(route.clone()).or_default().iter_mut().zip([&methods.get, &methods.post]);
            places
                .filter(|(_, operation)| operation.is_some())
                .for_each(|(place, _)| *place = Some(lane.clone()));
        }
    }

    pub fn lane_of(&self, method: &Method, route: &str) -> Option<&Lane> {
        let [reading, posting] = self.lanes.get(route)?;
        match *method {
            Method::GET | Method::HEAD => reading.as_ref(),
            Method::POST => posting.as_ref(),
            _ => None,
        }
    }

    /// The turns in which to read the block at `height`. A read that may wait for the archive takes none of the `usual`.
    pub fn turns_for<'a>(&'a self, usual: &'a Turns, history: &History, height: Height) -> &'a Turns {
        if history.first().is_some_and(|first| first <= height) { usual } else { &self.archived }
    }
}

//! The one place that lets a vote be signed.

use parking_lot::Mutex;

/// What may be signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Permit {
    /// Any vote, from this view on.
    pub from: Option<u64>,
    /// A vote to give up this one view.
    pub nullify: Option<u64>,
}

/// Starts closed.
#[derive(Debug, Default)]
pub struct Gate(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    permit: Permit,
    shut: bool,
    /// The last view given up since the start.
    nullified: Option<u64>,
    /// Whether any block has had a vote since the start.
    voted: bool,
    /// The highest view with a vote to finalize since the start.
    finalized: u64,
}

impl State {
    fn allows(&self, view: u64, nullify: bool) -> bool {
        let permit = self.permit;
        !self.shut
            && (permit.from.is_some_and(|from| view >= from) || nullify && permit.nullify == Some(view))
    }
}

impl Gate {
    /// Whether this vote may be signed. If so, it counts as signed.
    pub fn pass(&self, view: u64, nullify: bool) -> bool {
        let mut state = self.0.lock();
        let allowed = state.allows(view, nullify);
        match (allowed, nullify) {
            (true, true) => state.nullified = Some(view),
            (true, false) => state.voted = true,
            (false, _) => {}
        }
        allowed
    }

    /// The same for a vote to finalize.
    pub fn pass_finalize(&self, view: u64) -> bool {
        let mut state = self.0.lock();
        let allowed = state.allows(view, false);
        if allowed {
            (state.voted, state.finalized) = (true, view.max(state.finalized));
        }
        allowed
    }

    /// Shuts for good, unless a vote to finalize a view above this one has passed.
    pub fn shut_unless_finalized_above(&self, view: u64) -> bool {
        let mut state = self.0.lock();
        let may_shut = state.finalized <= view;
        state.shut |= may_shut;
        may_shut
    }

    /// Whether every vote may be signed in `view`.
    pub fn is_open(&self, view: u64) -> bool {
        self.0.lock().allows(view, false)
    }

    /// Whether no vote may be signed in `view`.
    pub fn is_silent(&self, view: u64) -> bool {
        !self.0.lock().allows(view, true)
    }

    /// Whether the return is over: the validator has voted for a block, or has been stopped.
    pub fn is_settled(&self) -> bool {
        let state = self.0.lock();
        state.voted || state.shut
    }

    /// Sets the permit, and says whether it names a view that has yet to be given up.
    pub fn set(&self, permit: Permit) -> bool {
        let mut state = self.0.lock();
        state.permit = permit;
        permit.nullify.is_some() && permit.nullify != state.nullified
    }

    /// Whether any permit has come with a bound on what earlier runs signed.
    pub fn has_bound(&self) -> bool {
        self.0.lock().permit.from.is_some()
    }

    pub fn lock_shut(&self) {
        self.0.lock().shut = true;
    }
}

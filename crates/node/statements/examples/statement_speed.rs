//! Fills an index with transfers between Zipf accounts, and then times pages of statements, which it checks.
//!
//!     taskset -c 0,1 cargo run --release -p stepwise-statements --example statement_speed -- DIR ACCOUNTS POSTINGS

use std::{cell::RefCell, time::Instant};
use stepwise_engine::Totals;
use stepwise_statements::{Chain, Index, Listed, Result};
use stepwise_trust::Cut;
use stepwise_types::{
    Hash, Header, Height, Nonce, Outcome, PublicKey,
    api::{CallOrigin, PaymentsRequest, RanCall, StatementRequest},
    postings::{CallPostings, PostingRef},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A block of 6 s, at 10,000 transfers a second.
const BLOCK_CALLS: u64 = 60_000;
const OPENING: u64 = 1 << 40;

struct Transfers {
    headers: Vec<Header>,
    balances: RefCell<Vec<u64>>,
}

fn id(account: usize) -> String {
    format!("DE{:020}", (account as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn zipf(accounts: usize) -> usize {
    (accounts as f64).powf(rand::random()) as usize - 1
}

fn transfer(balances: &mut [u64]) -> RanCall {
    let (from, amount) = (zipf(balances.len()), rand::random_range(1..10_000i64));
    let to = Some(zipf(balances.len())).filter(|to| *to != from).unwrap_or(from + 1);
    let ids = [from, to].map(id);
    let call = format!(r#"{{"transfer":{{"from":"{}","to":"{}","amount":"{amount}"}}}}"#, ids[0], ids[1]);
    let mut postings = CallPostings::default();
    for (account, (number, change)) in ids.iter().zip([(from, -amount), (to, amount)]) {
        let before = balances[number].into();
        balances[number] = balances[number].strict_add_signed(change);
        let after = balances[number].into();
        postings.push(
            &call,
            PostingRef { account, entry: None, asset: b"MRW", bucket: b"available", before, after },
        );
    }
    RanCall {
        envelope: None,
        origin: CallOrigin::Member,
        id: Hash(rand::random()),
        signer: Some(PublicKey(Hash::of(&[from as u8 % 60]).0)),
        nonce: Some(Nonce(rand::random())),
        starts: None,
        expires: 0,
        call,
        outcome: Outcome::Succeeded,
        postings: Some(postings),
    }
}

impl Chain for Transfers {
    fn tip(&self) -> &Header {
        self.headers.last().expect("it has a genesis")
    }

    fn now_ms(&self) -> u64 {
        u64::MAX
    }

    fn cuts(&self) -> &[Cut] {
        &[]
    }

    fn header(&self, height: Height) -> Result<Option<Header>> {
        Ok(self.headers.get(height as usize).cloned())
    }

    fn calls(&self, _: &Header, visit: &mut dyn FnMut(Vec<RanCall>) -> Result<()>) -> Result<Listed> {
        visit((0..BLOCK_CALLS).map(|_| transfer(&mut self.balances.borrow_mut())).collect())
            .map(|()| Listed::Whole)
    }

    fn has_postings(&self) -> bool {
        true
    }

    fn balances(&self, visit: &mut dyn FnMut(&str, Option<Totals>) -> Result<()>) -> Result<()> {
        let mut accounts = Vec::from_iter(0..self.balances.borrow().len());
        accounts.sort_by_cached_key(|account| Hash::of(id(*account).as_bytes()));
        let totals = Totals::from([(("MRW".into(), "available".into()), OPENING.into())]);
        accounts.into_iter().try_for_each(|account| visit(&id(account), Some(totals.clone())))
    }
}

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let [_, dir, accounts, postings] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a new folder, and the numbers of accounts and of postings".into());
    };
    let (accounts, blocks): (usize, _) =
        (accounts.parse()?, postings.parse::<u64>()?.div_ceil(2 * BLOCK_CALLS));
    let genesis = stepwise_fixtures::ledger::Chain::new(&[]).state.header().clone();
    let mut chain = Transfers { headers: vec![genesis], balances: vec![OPENING; accounts].into() };
    let (index, start) = (Index::open(dir.as_ref(), &Hash::default())?, Instant::now());
    index.grow(&chain)?;
    println!("the seed of {accounts} accounts took {:.1?}", start.elapsed());

    let (tenth, mut start) = (blocks.div_ceil(10), Instant::now());
    for height in 1..=blocks {
        let parent = chain.tip();
        chain.headers.push(Header {
            height,
            parent: parent.hash(),
            time_ms: height * 6000,
            ..parent.clone()
        });
        index.grow(&chain)?;
        if height % tenth == 0 {
            let rate = (tenth * BLOCK_CALLS) as f64 / start.elapsed().as_secs_f64();
            println!("{} postings: {rate:.0} transfers a second, with making them", 2 * BLOCK_CALLS * height);
            start = Instant::now();
        }
    }
    println!("{} bytes a transfer", index.disk_bytes()? / (blocks * BLOCK_CALLS));

    for limit in [100, 1000] {
        let (mut pages, mut searches) = (Vec::new(), Vec::new());
        for _ in 0..1000 {
            let (account, from) = (zipf(accounts), rand::random_range(1..=blocks).to_string());
            let request =
                StatementRequest { account: id(account), from, limit: Some(limit), ..Default::default() };
            let start = Instant::now();
            let statement = index.statement(&chain, &request, &mut |_| Ok(true))?;
            serde_json::to_vec(&statement)?;
            pages.push(start.elapsed());

            let own = statement.page.calls.iter().flat_map(|it| it.postings.iter().flatten());
            let end = own.filter(|it| it.account == request.account).fold(
                statement.opening[0].amount,
                |amount, it| {
                    assert_eq!(it.before, amount);
                    it.after
                },
            );
            assert!(statement.page.next.is_some() || end == statement.closing[0].amount);
            assert_eq!(statement.closing[0].amount.0, u128::from(chain.balances.borrow()[account]));
            if let Some(call) = statement.page.calls.last() {
                let (request, start) =
                    (PaymentsRequest { id: Some(call.id), ..Default::default() }, Instant::now());
                assert_eq!(index.payments(&chain, &request, &mut |_| Ok(true))?.calls.first(), Some(call));
                searches.push(start.elapsed());
            }
        }
        for (what, mut times) in
            [(format!("a page of up to {limit}"), pages), ("a search by id".into(), searches)]
        {
            times.sort();
            let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
            println!("{what}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
        }
    }
    Ok(())
}

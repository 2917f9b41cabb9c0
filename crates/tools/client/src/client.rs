//! One attempt at one node.

use crate::{
    Certificates, Error, Seen, Verifier,
    connections::Connections,
    credentials::local_token,
    flow::{Allowance, Flow},
};
use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{RequestBuilder, Response, Url, header};
use serde::{Serialize, de::DeserializeOwned};
use std::{borrow::Borrow, iter::repeat, net::IpAddr, str::FromStr, sync::Arc, time::Duration};
use stepwise_trust::{RecoveryFile, Testimony};
use stepwise_types::{
    Genesis, Hash, Height, KeyChange, PublicKey, Transaction,
    api::{
        AT_HEADER, Accepted, Answer, BlockResults, BlockSummary, CHAIN_HEADER, Cause, ConfirmedTip, FeedPage,
        FeedRequest, Governance, LeaveRequest, MAX_RECOVERY_BYTES, MAX_WAIT_SECONDS, Member, NodeStatus,
        ParkedItems, PaymentStatus, Problem, ProofForm, ProvenAnswer, SEEN_HEADER, Status, Submission,
        Submitted, TransactionStatus, Unsigned, are_sent_together,
    },
    governance::{Decision, Message},
};

/// For how long a node may be silent.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// The largest answer, apart from a testimony. A full block's results come nearest.
const MAX_ANSWER_BYTES: usize = 64 << 20;

/// A recovery or a testimony can hold hundreds of megabytes.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// Asks one node, once per call. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    connections: Connections,
    pub(crate) flow: Flow,
    secret_url: Arc<str>,
    /// The same with the token that the environment names, if that applies.
    url_with_token: Arc<str>,
    /// The same without a password.
    url: Arc<str>,
    pub(crate) timeout: Duration,
    chain_id: Option<Hash>,
    at: Option<Height>,
    pub(crate) seen: Option<Seen>,
}

impl FromStr for Client {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self, Error> {
        Self::new(url)
    }
}

impl Client {
    /// A client for the node at `url`. A bare `HOST:PORT` means HTTP. It connects on first use, with the
    /// certificates or the token that the environment names.
    pub fn new(url: &str) -> Result<Self, Error> {
        Self::with_certificates(url, &Certificates::from_env())
    }

    /// The same with these certificates.
    pub fn with_certificates(url: &str, certificates: &Certificates) -> Result<Self, Error> {
        let shown = without_login(url);
        let refuse = |reason: String| Error::Address(format!("{shown:?} is not a node's URL: {reason}"));
        let full = if url.contains("://") { url.to_owned() } else { format!("http://{url}") };
        let mut parsed = Url::parse(&full).map_err(|error| refuse(error.to_string()))?;
        if !matches!(parsed.scheme(), "http" | "https") {
            return Err(refuse("it must start with http:// or https://".to_owned()));
        }
        let connections =
            Connections::new((parsed.scheme() == "https").then_some(certificates)).map_err(unusable)?;
        let given = parsed.clone();
        // The token is for this machine's node, and no other machine is told it.
        if parsed.scheme() == "http" && is_loopback(&parsed) && parsed.password().is_none() {
            let _ = parsed.set_password(local_token().map_err(|error| unusable(error.into()))?.as_deref());
        }
        let mut name = parsed.clone();
        name.set_password(None).map_err(|()| refuse("it has no host".to_owned()))?;
        let [secret_url, url_with_token, url] =
            [given, parsed, name].map(|url| url.as_str().trim_end_matches('/').into());
        Ok(Self {
            connections,
            flow: Flow::new(),
            secret_url,
            url_with_token,
            url,
            timeout: DEFAULT_TIMEOUT,
            chain_id: None,
            at: None,
            seen: None,
        })
    }

    /// The same client with another limit on a node's silence. Time that a call asks to wait is added.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The same client, which takes no answer that names another chain.
    pub fn on_chain(&self, chain_id: Hash) -> Self {
        Self { chain_id: Some(chain_id), ..self.clone() }
    }

    /// The same client, which takes no answer from a history that lacks what is `seen`, and keeps that up to date.
    pub fn having_seen(self, seen: Option<Seen>) -> Self {
        Self { seen, ..self }
    }

    /// The same client, whose reads are of this recent block if the node can give that.
    pub fn at(self, at: Option<Height>) -> Self {
        Self { at, ..self }
    }

    /// The node's URL, without a password or a closing slash.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// The same with its password, for a file of settings. Never print it.
    pub fn secret_url(&self) -> &str {
        &self.secret_url
    }

    /// The same with the token that it sends, for a process that will not have this environment.
    pub fn url_with_token(&self) -> &str {
        &self.url_with_token
    }

    /// Succeeds if the node is up to date and answers clients.
    pub async fn ready(&self) -> Result<(), Error> {
        self.send(self.get("/readyz")).await.map(drop)
    }

    /// The chain as this node sees it. A node that is not up to date refuses.
    pub async fn status(&self) -> Result<Status, Error> {
        let status: Status = self.json(self.get("/v1/status")).await?;
        self.check_chain(status.chain_id).map(|()| status)
    }

    /// The node's condition, memory and disk, whether or not it is up to date.
    pub async fn node(&self) -> Result<NodeStatus, Error> {
        self.json(self.get("/v1/node")).await
    }

    /// Asks a validator for leave to stop it, which it has if the answer's `voters` say so.
    pub async fn ask_leave(&self, request: &LeaveRequest) -> Result<NodeStatus, Error> {
        self.json(self.post("/v1/node/leave", request)).await
    }

    /// The highest block that a quorum of validators shows the node now. Followers pass that question on up to `hops` times.
    pub async fn ask_tip(&self, hops: u8) -> Result<Height, Error> {
        let tip: ConfirmedTip =
            self.json(self.post_text(&format!("/v1/tip?hops={hops}"), String::new())).await?;
        Ok(tip.height)
    }

    /// The document that founded the chain.
    pub async fn genesis(&self) -> Result<Genesis, Error> {
        self.json(self.get("/v1/genesis")).await
    }

    /// Succeeds if the node, at `min_height` or later, finds nothing wrong with a transaction but its lack of a signature.
    pub async fn check(&self, unsigned: &Unsigned, min_height: Height) -> Result<(), Error> {
        self.send(self.post(&format!("/v1/check?min_height={min_height}"), unsigned)).await.map(drop)
    }

    /// What the node's state says of a long-lived transaction. The node does not take it.
    pub async fn outcome(&self, transaction: &Transaction) -> Result<TransactionStatus, Error> {
        let place = transaction.part.as_ref().map(|part| format!("?call={}", part.index));
        self.json(
            self.post(&format!("/v1/outcome{}", place.unwrap_or_default()), &Submission::of(transaction)),
        )
        .await
    }

    /// Hands over one transaction, or the whole envelope of a call, and gives that id. Sending the same one again, to any node, is safe.
    pub async fn submit(&self, transaction: &Transaction) -> Result<Hash, Error> {
        let accepted: Accepted =
            self.json(self.post("/v1/transactions", &Submission::of(transaction))).await?;
        Ok(accepted.id)
    }

    /// Hands over up to `api::MAX_BATCH` transactions, and gives an id or a problem for each. Calls of one envelope that
    /// follow each other go as that whole envelope, and share its answer.
    pub async fn submit_all(
        &self,
        transactions: &[impl Borrow<Transaction>],
    ) -> Result<Vec<Result<Hash, Problem>>, Error> {
        let transactions: Vec<&Transaction> = transactions.iter().map(Borrow::borrow).collect();
        let groups = Vec::from_iter(transactions.chunk_by(|one, next| are_sent_together(one, next)));
        let request =
            self.post("/v1/transactions", &Vec::from_iter(groups.iter().map(|it| Submission::of(it[0]))));
        let answers: Vec<Submitted> = self.json(request).await?;
        if answers.len() != groups.len() {
            return Err(self.unexpected(format!("{} answers for {}", answers.len(), groups.len())));
        }
        let result = |(call, answer): (&&Transaction, &Submitted)| match (answer, &call.part) {
            (Submitted::Accepted(taken), None) => Ok(Ok(taken.id)),
            (Submitted::Accepted(taken), Some(part)) => {
                let id = taken.calls.get(usize::from(part.index)).copied();
                id.map(Ok).ok_or_else(|| self.unexpected("it gave too few ids for an envelope".to_owned()))
            }
            (Submitted::Refused(problem), _) => Ok(Err(problem.clone())),
        };
        let calls = groups.iter().zip(&answers).flat_map(|(calls, answer)| calls.iter().zip(repeat(answer)));
        calls.map(result).collect()
    }

    /// What has run under a member's payment id, at `min_height` or later.
    pub async fn payment_id(
        &self,
        member: &PublicKey,
        id: &str,
        min_height: Height,
    ) -> Result<PaymentStatus, Error> {
        let path = format!("/v1/payment-ids/{}", utf8_percent_encode(id, NON_ALPHANUMERIC));
        let shown: PaymentStatus =
            self.json(self.get(&format!("{path}?member={member}&min_height={min_height}"))).await?;
        let is_other_id = shown.key.is_some_and(|key| key != stepwise_types::payment_key(member, id));
        if shown.member != *member || is_other_id || shown.height < min_height {
            return Err(self.unexpected("it shows another member or id, or an earlier block".to_owned()));
        }
        Ok(shown)
    }

    /// What has become of a transaction. The node holds the answer up to `wait` for a final one.
    pub async fn transaction(&self, id: &Hash, wait: Duration) -> Result<TransactionStatus, Error> {
        self.json(self.wait(&format!("/v1/transactions/{id}"), wait)).await
    }

    /// Runs a query, given as JSON text, on finalized state at `min_height` or later.
    pub async fn query(&self, request: &str, min_height: Height) -> Result<Answer, Error> {
        let path = format!("/v1/query?min_height={min_height}");
        let answer: Answer = self.json(self.post_text(&path, request.to_owned())).await?;
        if answer.height < min_height {
            return Err(self.unexpected(format!("height {} is below {min_height}", answer.height)));
        }
        Ok(answer)
    }

    /// The same with a proof, which `verifier` has checked. It blocks while a module compiles.
    pub async fn proof(
        &self,
        request: &str,
        min_height: Height,
        verifier: &Verifier,
    ) -> Result<ProvenAnswer, Error> {
        let proven = self.proof_as(request, min_height, None, None, verifier).await?;
        verifier.check_enough(&proven).map_err(|lack| Error::Address(lack.0))?;
        Ok(proven)
    }

    /// The same in any form. A signed answer has true signatures, but perhaps too few.
    pub(crate) async fn proof_as(
        &self,
        request: &str,
        min_height: Height,
        form: Option<ProofForm>,
        wait: Option<Duration>,
        verifier: &Verifier,
    ) -> Result<ProvenAnswer, Error> {
        let mut path = format!("/v1/proof?min_height={min_height}");
        path.extend(form.map(|form| format!("&form={form}")));
        path.extend(wait.map(|wait| format!("&wait={}", wait.as_secs_f64())));
        let timeout = self.timeout.saturating_add(wait.unwrap_or_default());
        let answer = self.send(self.post_text(&path, request.to_owned()).timeout(timeout)).await?;
        let lie = |reason: String| Error::FalseProof { url: self.url.to_string(), reason };
        let proven: ProvenAnswer = serde_json::from_slice(&answer).map_err(|error| lie(error.to_string()))?;
        if proven.height < min_height || proven.query != request.trim_ascii() {
            return Err(lie("it is of another query, or of an earlier block".to_owned()));
        }
        verifier.learn(&proven.handovers).map_err(|error| lie(error.0))?;
        // An honest node that is behind gives such a block too.
        verifier.check_term(proven.height).map_err(|reason| Problem::new(Cause::Stale, reason))?;
        for hash in verifier.lacks(&proven).map_err(|error| lie(error.0))? {
            verifier.runtimes().compile(&self.code(hash).await?).map_err(|error| lie(error.to_string()))?;
        }
        verifier.check_part(&proven).map_err(|error| lie(error.0))?;
        Ok(proven)
    }

    /// The keys that sign for a member, at `min_height` or later.
    pub async fn member(&self, member: &PublicKey, min_height: Height) -> Result<Member, Error> {
        let shown: Member =
            self.json(self.get(&format!("/v1/members/{member}?min_height={min_height}"))).await?;
        self.check_chain(shown.chain_id)?;
        if shown.member == *member {
            Ok(shown)
        } else {
            Err(self.unexpected("it shows another member".to_owned()))
        }
    }

    /// Hands over a member's change of its keys. Sending it again is safe.
    pub async fn change_keys(&self, change: &KeyChange) -> Result<(), Error> {
        self.send(self.post("/v1/keys", change)).await.map(drop)
    }

    /// A page of finalized calls. The node waits up to `wait` for its first block.
    pub async fn feed(&self, request: &FeedRequest, wait: Duration) -> Result<FeedPage, Error> {
        self.json(self.wait(&with_query("/v1/feed", request), wait)).await
    }

    /// Gets a route with these parameters.
    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        path: &str,
        parameters: &(impl Serialize + Sync),
    ) -> Result<T, Error> {
        self.json(self.get(&with_query(path, parameters))).await
    }

    /// A finalized block. The node waits up to `wait` for it, then refuses with [`Cause::NotYet`].
    pub async fn block(&self, height: Height, wait: Duration) -> Result<BlockSummary, Error> {
        self.json(self.wait(&format!("/v1/blocks/{height}"), wait)).await
    }

    /// The ids and outcomes of a finalized block, in order. It waits as [`Client::block`] does.
    pub async fn results(&self, height: Height, wait: Duration) -> Result<BlockResults, Error> {
        self.json(self.wait(&format!("/v1/blocks/{height}/results"), wait)).await
    }

    /// Hands over an approval, a module or a readiness report. Sending it again is safe.
    pub async fn govern(&self, message: &Message) -> Result<Hash, Error> {
        let accepted: Accepted = self.json(self.post("/v1/governance", message)).await?;
        Ok(accepted.id)
    }

    /// Why this node says that a call of the operators would not succeed now.
    pub async fn refusal_of(&self, call: &str) -> Result<Option<String>, Error> {
        let draft = stepwise_types::api::DraftCall { call: call.to_owned() };
        let check: stepwise_types::api::CallCheck =
            self.json(self.post("/v1/governance/check", &draft)).await?;
        Ok(check.refusal)
    }

    /// Open motions, the pending upgrade and the latest decisions.
    pub async fn governance(&self) -> Result<Governance, Error> {
        let chain: Governance = self.json(self.get("/v1/upgrade")).await?;
        self.check_chain(chain.chain_id).map(|()| chain)
    }

    /// The decision that used a sequence number.
    pub async fn decision(&self, sequence: u64) -> Result<Decision, Error> {
        self.json(self.get(&format!("/v1/decisions/{sequence}"))).await
    }

    /// A module that the chain stores.
    pub async fn code(&self, hash: Hash) -> Result<Vec<u8>, Error> {
        let code = self.send(self.get(&format!("/v1/code/{hash}"))).await?;
        if Hash::of(&code) == hash {
            Ok(code.into())
        } else {
            Err(self.unexpected(format!("its module is not {hash}")))
        }
    }

    /// The items whose conversion failed.
    pub async fn parked(&self) -> Result<ParkedItems, Error> {
        self.json(self.get("/v1/parked")).await
    }

    /// What the node knows of the end of a stopped chain.
    pub async fn testimony(&self) -> Result<Testimony, Error> {
        self.parse(
            &self.receive(self.get("/v1/recovery").timeout(RECOVERY_TIMEOUT), MAX_RECOVERY_BYTES).await?,
        )
    }

    /// Gives the node a recovery that the operators have signed.
    pub async fn recover(&self, file: &RecoveryFile) -> Result<(), Error> {
        self.send(self.post("/v1/recovery", file).timeout(RECOVERY_TIMEOUT)).await.map(drop)
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.connections.pool().get(format!("{}{path}", self.url_with_token)).timeout(self.timeout)
    }

    fn wait(&self, path: &str, wait: Duration) -> RequestBuilder {
        let wait = wait.min(Duration::from_secs(MAX_WAIT_SECONDS));
        let separator = if path.contains('?') { '&' } else { '?' };
        self.get(&format!("{path}{separator}wait={}", wait.as_secs_f64()))
            .timeout(self.timeout.saturating_add(wait))
    }

    fn post(&self, path: &str, body: &impl Serialize) -> RequestBuilder {
        self.post_text(path, serde_json::to_string(body).expect("API bodies have only text keys"))
    }

    fn post_text(&self, path: &str, body: String) -> RequestBuilder {
        self.post_bytes(path, "application/json", body.into())
    }

    pub(crate) fn post_bytes(&self, path: &str, content_type: &'static str, body: Vec<u8>) -> RequestBuilder {
        let request = self.connections.pool().post(format!("{}{path}", self.url_with_token));
        request.header(header::CONTENT_TYPE, content_type).body(body).timeout(self.timeout)
    }

    async fn json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        self.parse(&self.send(request).await?)
    }

    fn parse<T: DeserializeOwned>(&self, answer: &[u8]) -> Result<T, Error> {
        serde_json::from_slice(answer).map_err(|error| self.unexpected(error.to_string()))
    }

    pub(crate) async fn send(&self, request: RequestBuilder) -> Result<Bytes, Error> {
        self.receive(request, MAX_ANSWER_BYTES).await
    }

    async fn receive(&self, mut request: RequestBuilder, max_bytes: usize) -> Result<Bytes, Error> {
        let shown = self.seen.as_ref().map(|seen| (seen, seen.checkpoint()));
        if let Some((_, checkpoint)) = &shown {
            request = request.header(SEEN_HEADER, checkpoint.to_string());
        }
        if let Some(height) = self.at {
            request = request.header(AT_HEADER, height);
        }
        let (pool, request) = request.build_split();
        let mut request = request.map_err(|error| self.unreachable(&error))?;
        // The library would apply it to the whole answer.
        let silence = request.timeout_mut().take().unwrap_or(self.timeout);
        let sent_bytes = request.body().and_then(|body| body.as_bytes()).map_or(0, <[u8]>::len);
        let mut allowance = Allowance::new(&self.flow, silence, sent_bytes);
        let mut response = self.within(&allowance, pool.execute(request)).await?;
        allowance.begin();
        if let Some(chain_id) = header_of(&response, CHAIN_HEADER) {
            self.check_chain(chain_id)?;
            if let Some(((seen, shown), given)) = shown.zip(header_of(&response, SEEN_HEADER)) {
                seen.note(self.url(), chain_id, &shown, given)?;
            }
        }
        let mut body = Vec::new();
        while let Some(chunk) = self.within(&allowance, response.chunk()).await? {
            allowance.extend(chunk.len());
            if body.len() + chunk.len() > max_bytes {
                return Err(self.unexpected(format!("its answer is over {max_bytes} bytes")));
            }
            body.extend_from_slice(&chunk);
        }
        let is_page =
            header_of::<String>(&response, "content-type").is_some_and(|it| it.starts_with("text/html"));
        if response.status().is_success() && is_page {
            return Err(self.unexpected("it sent a web page".to_owned()));
        }
        if response.status().is_success() { Ok(body.into()) } else { Err(self.refusal(&response, &body)) }
    }

    async fn within<T>(
        &self,
        allowance: &Allowance<'_>,
        step: impl Future<Output = reqwest::Result<T>>,
    ) -> Result<T, Error> {
        match tokio::time::timeout(allowance.left(), step).await {
            Ok(result) => result.map_err(|error| self.unreachable(&error)),
            Err(_) => Err(Error::Unreachable {
                url: self.url.to_string(),
                reason: "operation timed out".to_owned(),
            }),
        }
    }

    /// Reads an error. A proxy in front of the node may answer in its own words.
    fn refusal(&self, response: &Response, body: &[u8]) -> Error {
        let status = response.status();
        let retry_after = header_of(response, header::RETRY_AFTER.as_str());
        let own = serde_json::from_slice(body).ok().filter(Problem::is_from_a_node);
        let problem = match (own, status.as_u16()) {
            // These are about how this one node is addressed, and a command may have been given several.
            (Some(problem), _) if problem.is(Cause::Unauthorized) || problem.is(Cause::WrongHost) => {
                Problem { detail: format!("for {}, {}", self.url, problem.detail), ..problem }
            }
            (Some(problem), _) => problem,
            (None, 408 | 429 | 500..) => Problem {
                title: "A proxy did not get the node's answer".to_owned(),
                ..Problem::new(Cause::Busy, format!("{} said {status}", self.url))
            },
            (None, 413) => return self.unexpected(crate::error::OVER_PROXY_LIMIT.to_owned()),
            (None, _) => return self.unexpected(format!("it said {status}")),
        };
        Error::Refused(Problem { retry_after: retry_after.or(problem.retry_after), ..problem })
    }

    fn check_chain(&self, named: Hash) -> Result<(), Error> {
        let mut meant = self.chain_id.into_iter().chain(self.seen.as_ref().and_then(Seen::chain_id));
        if meant.any(|own| own != named) { Err(self.on_other_chain(named)) } else { Ok(()) }
    }

    pub(crate) fn on_other_chain(&self, chain_id: Hash) -> Error {
        Error::OtherChain { url: self.url.to_string(), chain_id }
    }

    fn unreachable(&self, mut error: &dyn std::error::Error) -> Error {
        while let Some(source) = error.source() {
            error = source;
        }
        Error::Unreachable { url: self.url.to_string(), reason: error.to_string() }
    }

    pub(crate) fn unexpected(&self, reason: String) -> Error {
        Error::Unexpected { url: self.url.to_string(), reason }
    }
}

/// Text that may be a mistyped URL, without what may be its user and password.
pub fn without_login(text: &str) -> String {
    text.rsplit_once('@').map_or(text.to_owned(), |(_, host)| format!("...@{host}"))
}

fn unusable(error: anyhow::Error) -> Error {
    Error::Address(format!("cannot use the certificates or the token: {error:#}"))
}

fn header_of<T: FromStr>(response: &Response, name: &str) -> Option<T> {
    response.headers().get(name)?.to_str().ok()?.parse().ok()
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

fn with_query(path: &str, parameters: &impl Serialize) -> String {
    format!("{path}?{}", serde_urlencoded::to_string(parameters).expect("parameters are plain values"))
}

//! `upgrade hold` and `lift`. The chain takes any name as a kind of call, and a misspelt one would hold nothing, so
//! the name is first tried on the running code.

use super::motion::Draft;
use crate::{
    arguments::{Connection, served_genesis},
    output::{Output, text},
};
use anyhow::{Context, bail, ensure};
use serde_json::json;
use stepwise_client::{Client, Verifier, governance};
use stepwise_types::{Hash, api::Governance, governance::Action};
use stepwise_vm::Runtime;

/// Any query will do, since every proof holds the running code.
const QUERY: &str = r#"{"account": {"account": "-"}}"#;

#[derive(clap::Args)]
pub struct Calls {
    /// Only calls of this kind, such as `transfer`, also inside a batch. Without it, all
    #[arg(long)]
    pub kind: Option<String>,
    #[command(flatten)]
    pub draft: Draft,
}

#[derive(clap::Args)]
pub struct Hold {
    #[command(flatten)]
    calls: Calls,
    /// Do not check that the running code has this kind, as for a call that an upgrade will add
    #[arg(long, requires = "kind")]
    any_kind: bool,
}

impl Hold {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let Calls { kind, draft } = self.calls;
        if let Some(kind) = kind.as_ref().filter(|_| !self.any_kind) {
            let code = running_code(&draft.connection).await;
            let code = code.context("cannot check the kind; --any-kind skips that")?;
            check_kind(&code, kind)?;
            check_nesting(&code)?;
        }
        draft.run(output, |_| Ok(Action::Hold(kind.clone()))).await
    }
}

async fn running_code(connection: &Connection) -> anyhow::Result<Runtime> {
    let nodes = connection.for_reading()?;
    let Governance { chain_id, height, .. } = governance::view(&nodes).await?;
    let verifier = &Verifier::new(served_genesis(&nodes, Some(chain_id)).await?)?;
    let proven =
        nodes.retry(|client: Client| async move { client.proof(QUERY, height, verifier).await }).await?;
    verifier.runtimes().get(&proven.header.code_hash).context("the proof holds no code")
}

/// The SDK refuses an empty call of any kind, but calls only one that it lacks an unknown name.
fn check_kind(code: &Runtime, kind: &str) -> anyhow::Result<()> {
    let refusal = code.instance()?.prepare(&json!({ kind: {} }).to_string())?.result.err();
    if let Some(reason) = refusal.map(|it| it.to_string()).filter(|it| it.contains("unknown name")) {
        bail!(
            "this would hold nothing, since the running code has no such call ({}). To hold a kind that an upgrade \
             will add, give --any-kind",
            text::plain(&reason)
        );
    }
    Ok(())
}

/// Only the module knows which of its calls contain others. Those of Marrow's first one never do.
fn check_nesting(code: &Runtime) -> anyhow::Result<()> {
    ensure!(
        code.manifest().names_kinds || code.hash() == Hash::of(stepwise_offline::MARROW_V1),
        "the running code does not say which calls contain others, so this hold would miss those inside a batch. \
         Hold all calls instead, by leaving out --kind"
    );
    Ok(())
}

//! What is checked before calls of one kind are held. The chain takes any name as a kind, and a misspelt one would hold
//! nothing, so the name is first tried on the running code.

use anyhow::{Context, Result, bail, ensure};
use stepwise_client::{Client, Nodes, Verifier, governance, served_genesis};
use stepwise_offline::{is_scheduled_kind, unknown_call};
use stepwise_types::{Hash, api::Governance};
use stepwise_vm::Runtime;

/// Any query will do, since every proof holds the running code.
const QUERY: &str = r#"{"account": {"account": "-"}}"#;

/// Fails unless a hold on this kind would keep every such call out.
pub async fn check_holdable(nodes: &Nodes, kind: &str) -> Result<()> {
    let code = running_code(nodes).await.context("cannot check the kind; --any-kind skips that")?;
    if is_scheduled_kind(&code, kind) {
        return Ok(());
    }
    check_kind(&code, kind)?;
    check_nesting(&code)
}

async fn running_code(nodes: &Nodes) -> Result<Runtime> {
    let Governance { chain_id, height, .. } = governance::view(nodes).await?;
    let verifier = &Verifier::new(served_genesis(nodes, Some(chain_id)).await?)?;
    let proven =
        nodes.retry(|client: Client| async move { client.proof(QUERY, height, verifier).await }).await?;
    verifier.runtimes().get(&proven.header.code_hash).context("the proof holds no code")
}

fn check_kind(code: &Runtime, kind: &str) -> Result<()> {
    if let Some(reason) = unknown_call(code, kind)? {
        bail!(
            "this would suspend nothing, since the running code has no such call ({reason}). To suspend a kind that an upgrade \
             will add, give --any-kind"
        );
    }
    Ok(())
}

/// Only the module knows which of its calls contain others. Those of Marrow's first one never do.
fn check_nesting(code: &Runtime) -> Result<()> {
    ensure!(
        code.manifest().names_kinds || code.hash() == Hash::of(stepwise_offline::MARROW_V1),
        "the running code does not say which calls contain others, so this would miss those inside a batch. \
         Suspend all calls instead, by leaving out --kind"
    );
    Ok(())
}

//! `stepwise digest`.

use crate::{
    arguments::NodeUrls,
    output::{Exit, Output},
};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use std::path::PathBuf;
use stepwise_client::files::{MAX_FILE_BYTES, read_text};
use stepwise_lab::digest::{Comparison, Digest};

/// The nodes that are asked at once.
const AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    nodes: NodeUrls,
    /// The first height [default: the oldest that the node holds]
    #[arg(long, value_name = "HEIGHT", default_value_t = 1, hide_default_value = true)]
    from: u64,
    /// Ask no node, and compare the digests in these files
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "from")]
    compare: Vec<PathBuf>,
    /// Fail unless the files hold this many distinct nodes
    #[arg(long, value_name = "N", requires = "compare")]
    expect: Option<usize>,
}

pub async fn run(arguments: Arguments, output: Output) -> Result<()> {
    let Arguments { nodes, from, compare, expect } = arguments;
    if !compare.is_empty() {
        return compare_files(&compare, expect, output);
    }
    let taken: Vec<_> =
        stream::iter(&nodes.clients).map(|it| Digest::take(it, from)).buffered(AT_ONCE).collect().await;
    let digests: Vec<&Digest> = taken.iter().flatten().collect();
    output.print(&digests, serde_json::to_string(&digests)?)?;
    match nodes.clients.iter().zip(&taken).find_map(|(client, it)| Some((client.url(), it.as_ref().err()?))) {
        Some((url, error)) => {
            let missing = taken.len() - digests.len();
            Err(Exit::Retryable(format!("{missing} nodes gave no digest. The first is {url}: {error:#}"))
                .into())
        }
        None => Ok(()),
    }
}

fn compare_files(paths: &[PathBuf], expect: Option<usize>, output: Output) -> Result<()> {
    let mut digests: Vec<Digest> = Vec::new();
    for path in paths {
        for list in
            serde_json::Deserializer::from_str(&read_text(path, MAX_FILE_BYTES)?).into_iter::<Vec<Digest>>()
        {
            digests.extend(list.with_context(|| format!("{} does not hold digests", path.display()))?);
        }
    }
    let comparison = Comparison::of(&digests);
    output.print(&comparison, &comparison)?;
    ensure!(
        comparison.roots_agree,
        Exit::CheckFailed("the digests do not show one root at each height".into())
    );
    let (nodes, expected) = (comparison.nodes, expect.unwrap_or(comparison.nodes));
    ensure!(
        nodes == expected,
        Exit::CheckFailed(format!("the digests are of {nodes} nodes, not {expected}"))
    );
    Ok(())
}

//! Frees the compiled modules that the process no longer needs.

use stepwise_node::Node;

/// A module that nothing has used for so many blocks is freed.
const UNUSED_BLOCKS: u64 = 100;

/// Runs for as long as the node does.
pub async fn free_unused(node: Node) {
    let (mut heights, mut due) = (node.heights(), 0);
    while heights.changed().await.is_ok() {
        let Some(state) = node.serving().ok().filter(|state| state.height() >= due) else { continue };
        due = state.height() + UNUSED_BLOCKS;
        for code in tokio::task::spawn_blocking(move || state.free_unused_modules()).await.unwrap_or_default()
        {
            tracing::info!(%code, "freed a compiled module");
        }
    }
}

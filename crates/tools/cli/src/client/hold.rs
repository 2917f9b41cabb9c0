//! `upgrade suspend` and `lift`.

use super::motion::Draft;
use crate::output::Output;
use stepwise_admin::hold::check_holdable;
use stepwise_types::governance::Action;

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
            check_holdable(&draft.connection.for_reading()?, kind).await?;
        }
        draft.run(output, |_| Ok(Action::Hold(kind.clone()))).await
    }
}

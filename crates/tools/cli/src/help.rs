//! What the help lists, and for whom. A command or an option that it leaves out works all the same.

use clap::Command;
use std::fmt::Write;

/// Each heading, and the commands under it.
type Groups = &'static [(&'static str, &'static str)];

const TOP: Groups = &[
    ("To try it on this machine", "demo devnet"),
    ("For members", "keys tx query proof feed statement balance payment"),
    ("For operators", "genesis ceremony node status upgrade snapshot archive calibrate"),
    ("For the authors of rules", "runtime rehearse migrate"),
    ("For auditors", "verify export"),
    ("After a disaster", "correction recover"),
    ("For the shell", "completions"),
];

const NODE: Groups = &[
    ("Check a node", "ready may-stop"),
    ("Write a home, once `stepwise ceremony` has founded the network", "follow join witness"),
    ("After an outage or a move", "vouch release accept-clock"),
];

const UPGRADE: Groups = &[
    ("Carry out an upgrade", "run approve status confirm"),
    ("Its single steps", "propose show submit upload ready"),
    ("When something goes wrong", "cancel return pause resume pace parked suspend lift"),
    ("Other motions", "roster add-members remove-members member-keys call capacity block-time protocol"),
];

const DEVNET: Groups = &[("Commands", "up down upgrade")];

/// The settings that matter to a command which only asks a node, or its witness.
const ASKING: [(&str, &[&str]); 4] =
    [("ready", &["api", "threads"]), ("may-stop", &["api"]), ("vouch", &["api"]), ("release", &["api"])];

/// Groups the commands by their readers. It leaves out the test bench, what another command does as well, and the
/// options that have no effect.
pub fn arrange(program: Command) -> Command {
    let node = |node| {
        let ask = |node: Command, (name, kept)| node.mut_subcommand(name, |it| without_settings(it, kept));
        grouped(
            ASKING.into_iter().fold(node, ask),
            NODE,
            "stepwise node [OPTIONS] --home <DIR>\n       stepwise node",
        )
    };
    // A cancellation expires with the change that it withdraws.
    let cancel = |cancel: Command| cancel.mut_arg("valid_for", |it| it.hide(true));
    let program = program
        .mut_subcommand("node", node)
        .mut_subcommand("upgrade", |it| {
            grouped(it.mut_subcommand("cancel", cancel), UPGRADE, "stepwise upgrade")
        })
        .mut_subcommand("devnet", |it| grouped(it, DEVNET, "stepwise devnet"));
    grouped(program, TOP, "stepwise")
}

fn without_settings(command: Command, kept: &[&str]) -> Command {
    command.mut_args(|option| {
        let is_setting = option.get_help_heading() == Some(crate::node::settings::HEADING);
        let is_idle = is_setting && !kept.contains(&option.get_id().as_str());
        if is_idle { option.hide(true) } else { option }
    })
}

fn grouped(command: Command, groups: Groups, usage: &str) -> Command {
    let (bold, heading) = (*command.get_styles().get_literal(), *command.get_styles().get_header());
    let width = groups.iter().flat_map(|(_, names)| names.split(' ')).map(str::len).max().unwrap_or(0);
    let mut list = String::new();
    for (title, names) in groups {
        let _ = writeln!(list, "\n{heading}{title}:{heading:#}");
        for name in names.split(' ') {
            let about = command.find_subcommand(name).and_then(Command::get_about).expect("it is a command");
            let _ = writeln!(list, "  {bold}{name:width$}{bold:#}  {about}");
        }
    }
    command
        .mut_subcommands(|it| it.hide(true))
        .override_usage(format!("{usage} [OPTIONS] <COMMAND>"))
        .help_template(format!(
            "{{about-with-newline}}\n{{usage-heading}} {{usage}}\n{list}\n{{all-args}}{{after-help}}"
        ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::CommandFactory;

    #[test]
    fn no_command_is_left_out_by_accident() {
        let program = arrange(crate::Cli::command());
        let below = |name| program.find_subcommand(name).unwrap();
        for (command, groups, left_out) in [
            (&program, TOP, "chaos deploy digest load"),
            (below("node"), NODE, "init names seed"),
            (below("upgrade"), UPGRADE, "block-weight"),
            (below("devnet"), DEVNET, "call confirm pace pause recover replace resume return"),
        ] {
            let is_listed =
                |name: &&str| groups.iter().any(|(_, names)| names.split(' ').any(|it| it == *name));
            let mut others =
                Vec::from_iter(command.get_subcommands().map(Command::get_name).filter(|it| !is_listed(it)));
            others.sort();
            assert_eq!(others.join(" "), left_out);
        }
    }
}

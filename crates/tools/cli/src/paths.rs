//! The check that every option which names a file or a folder gets.

use clap::{
    Command,
    builder::{PathBufValueParser, TypedValueParser},
};
use std::{any::TypeId, path::PathBuf};

/// Makes `command` and all its subcommands refuse a URL as a path. The system would take `s3://bucket` for a local
/// folder named `s3:`, and a backup would stay on the machine that it is meant to outlive.
pub fn refuse_urls(command: Command) -> Command {
    command.mut_subcommands(refuse_urls).mut_args(|argument| {
        match argument.get_value_parser().type_id() == TypeId::of::<PathBuf>() {
            true => argument.value_parser(PathBufValueParser::new().try_map(local)),
            false => argument,
        }
    })
}

fn local(path: PathBuf) -> Result<PathBuf, &'static str> {
    match path.to_string_lossy().split_once("://").is_some_and(|(scheme, _)| !scheme.contains('/')) {
        true => Err(
            "this is a URL, and only a local path will do. Copy to or from remote storage with its own tool",
        ),
        false => Ok(path),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::{CommandFactory, error::ErrorKind};

    #[test]
    fn no_command_takes_a_url_for_a_path() {
        let parse = |line: &str| {
            let words = ["stepwise"].into_iter().chain(line.split(' '));
            refuse_urls(crate::Cli::command())
                .try_get_matches_from(words)
                .map(drop)
                .map_err(|error| error.kind())
        };
        for line in
            ["snapshot save --out", "keys new --count 1 --out", "snapshot status", "recover apply a.json"]
        {
            assert_eq!(parse(&format!("{line} s3://bucket/x")), Err(ErrorKind::ValueValidation));
            assert_eq!(parse(&format!("{line} ./s3://bucket")).and(parse(&format!("{line} 12:30"))), Ok(()));
        }
    }
}

//! What a command line says about the rehearsal.

use anyhow::{Context, Result};
use clap::{ArgMatches, Args, Command, FromArgMatches, parser::ValueSource};
use std::{fs, path::PathBuf};
use stepwise_offline::{NamedDisk, RehearseOptions};
use stepwise_types::Hash;

/// The options of `rehearse`. One that is given with its default value differs from one that is left out.
pub struct Rehearsal {
    pub options: RehearseOptions,
    has_rate: bool,
    has_seed: bool,
}

impl Rehearsal {
    /// Those that are given and that only the rehearsal takes. The pattern names every field, so that no new one is
    /// forgotten.
    pub fn inputs(&self) -> Result<String> {
        fn given(name: &str, value: Option<impl ToString>) -> Option<String> {
            value.map(|value| format!("--{name} {}", value.to_string()))
        }
        let RehearseOptions {
            rate,
            seed,
            recorded,
            script,
            threads,
            block_time,
            real_time,
            disk: NamedDisk { disk_speed, disk_reads, memory },
            provisional: _,
            accepted: _,
            ceiling: _,
            scratch: _,
        } = &self.options;
        let read = |path: &PathBuf| fs::read(path).with_context(|| format!("cannot read {}", path.display()));
        let inputs = [
            given("rate", self.has_rate.then_some(rate)),
            given("seed", self.has_seed.then_some(seed)),
            given("recorded", recorded.as_ref().map(|node| node.name())),
            given("script", script.as_ref().map(read).transpose()?.map(|bytes| Hash::of(&bytes))),
            given("threads", *threads),
            given("block-time", block_time.map(humantime::format_duration)),
            real_time.then(|| "--real-time".to_owned()),
            given("disk-speed", *disk_speed),
            given("disk-reads", *disk_reads),
            given("memory", *memory),
        ];
        Ok(Vec::from_iter(inputs.into_iter().flatten()).join(" "))
    }
}

impl FromArgMatches for Rehearsal {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let has = |name| matches.value_source(name) != Some(ValueSource::DefaultValue);
        let options = RehearseOptions::from_arg_matches(matches)?;
        Ok(Self { options, has_rate: has("rate"), has_seed: has("seed") })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        *self = Self::from_arg_matches(matches)?;
        Ok(())
    }
}

impl Args for Rehearsal {
    fn augment_args(command: Command) -> Command {
        RehearseOptions::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        RehearseOptions::augment_args_for_update(command)
    }
}

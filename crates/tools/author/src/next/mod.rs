//! Turns the project of an enacted upgrade into that of the following one.

mod carry;

use crate::project::{Conversion, check_name, fill, value_name, write_files};
use anyhow::{Context, ensure};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};
use stepwise_inspect::Expectations;
use toml_edit::{DocumentMut, InlineTable, Item, value};

/// Source files by their path in the project.
pub(crate) type Sources = BTreeMap<String, String>;

const LIBRARY: &str = "src/lib.rs";
const LAYOUT: &str = "src/layout.rs";
const CONVERT: &str = "src/convert.rs";
const REVERT: &str = "src/revert.rs";
const TESTS: &str = "tests/upgrade.rs";

/// What to start.
#[derive(clap::Args)]
pub struct Next {
    /// The project, with the source of the version that the chain runs
    #[arg(default_value = ".")]
    pub dir: PathBuf,
    /// The next version's name [default: the package's, with a number]
    #[arg(long)]
    pub name: Option<String>,
    /// How stored data changes
    #[arg(long, value_name = "WHAT", default_value = "records")]
    pub convert: Conversion,
}

impl Next {
    /// Keeps the present version as a crate inside the project, and makes the project follow it. It gives the new
    /// version's name and that crate's. Nothing is written unless every file is understood.
    pub fn start(&self) -> anyhow::Result<(String, String)> {
        let read = |path: &str| fs::read_to_string(self.dir.join(path));
        let manifest =
            read("Cargo.toml").with_context(|| format!("{} is not a project", self.dir.display()))?;
        let mut manifest: DocumentMut = manifest.parse().context("cannot read Cargo.toml")?;
        let package = manifest
            .get("package")
            .and_then(|it| it.get("name")?.as_str())
            .context("Cargo.toml names no package")?;
        let number = (1..).find(|it| !self.dir.join(format!("enacted-{it}")).exists()).expect("one is free");
        let (kept, name) =
            (format!("enacted-{number}"), self.name.clone().unwrap_or(format!("{package}-{}", number + 1)));
        check_name(&name)?;

        let mut sources = Sources::new();
        let others =
            read_sources(&self.dir, "src", &mut sources).context("cannot read the project's `src`")?;
        let mut files =
            Vec::from_iter(sources.iter().map(|(path, text)| (format!("{kept}/{path}"), as_library(text))));
        files.push((format!("{kept}/Cargo.toml"), kept_manifest(manifest.clone(), &kept)));
        let mut words = vec![("{previous}", kept.replace('-', "_")), ("{inherits}", kept.clone())];
        words.extend(self.follow(&mut sources, &name)?);
        let filled = |template| fill(template, &["next", &value_name(self.convert)], &words);

        // A project with the SDK of 0.6.0 or earlier has no such file.
        if let Ok(stated) = read(Expectations::FILE) {
            let mut stated: DocumentMut = stated.parse().context("cannot read upgrade.toml")?;
            stated.get_mut("inherits").into_iter().for_each(one_level_down);
            files.push((format!("{kept}/{}", Expectations::FILE), stated.to_string()));
            files.push((Expectations::FILE.to_owned(), filled("upgrade.toml.in")));
        }
        if let Ok(tests) = read(TESTS) {
            files.push((TESTS.to_owned(), self.tests(tests, &kept)));
        }
        manifest["dependencies"][&kept] = value(InlineTable::from_iter([("path", &kept)]));
        files.push(("Cargo.toml".to_owned(), manifest.to_string()));
        let mut outdated = Vec::new();
        for (path, template, is_wanted) in [
            (CONVERT, "convert.rs.in", self.convert != Conversion::Nothing),
            (REVERT, "revert.rs.in", self.reverts()),
        ] {
            match is_wanted {
                true => drop(sources.insert(path.to_owned(), filled(template))),
                false => outdated.extend(sources.remove(path).map(|_| path)),
            }
        }
        for path in others {
            write_files(&self.dir, [(format!("{kept}/{path}"), fs::read(self.dir.join(&path))?)])?;
        }
        write_files(&self.dir, files.into_iter().chain(sources))?;
        for path in outdated {
            fs::remove_file(self.dir.join(path)).with_context(|| format!("cannot remove {path}"))?;
        }
        Ok((name, kept))
    }

    /// Whether the next version gets an inverse. The SDK of 0.6.0 or earlier cannot have one.
    fn reverts(&self) -> bool {
        self.convert == Conversion::Records && self.dir.join("vendor/sdk").join(REVERT).exists()
    }

    /// Gives the sources the next name, layout and entry points, and returns the words for the templates.
    fn follow(&self, sources: &mut Sources, name: &str) -> anyhow::Result<Vec<(&'static str, String)>> {
        let (mut words, converts) = (carry::words(sources)?, self.convert != Conversion::Nothing);
        let layout = sources.get_mut(LAYOUT).with_context(|| format!("{LAYOUT} is missing"))?;
        let place = between(layout, "const VERSION: u16 = ", ";")
            .with_context(|| format!("{LAYOUT} has no `VERSION`"))?;
        let old: u16 = layout[place.clone()].parse().context("`VERSION` is not a plain number")?;
        layout.replace_range(
            place,
            &old.checked_add(converts.into()).context("no higher layout exists")?.to_string(),
        );

        let library = sources.get_mut(LIBRARY).with_context(|| format!("{LIBRARY} is missing"))?;
        let place = between(library, "const NAME: &str = \"", "\"")
            .with_context(|| format!("{LIBRARY} has no `NAME`"))?;
        ensure!(library[place.clone()] != *name, "the present version is called {name}; give another --name");
        words.extend([("{from}", library[place.clone()].to_owned()), ("{old layout}", old.to_string())]);
        library.replace_range(place, name);
        let place = between(library, "export_runtime!(Rules", ")")
            .with_context(|| format!("{LIBRARY} does not export `Rules`"))?;
        let of_records = if self.reverts() { ", converts, reverts" } else { ", converts" };
        library.replace_range(place, [of_records, ", folds", ""][self.convert as usize]);
        *library = library.replace("mod convert;\n", "").replace("mod revert;\n", "");
        if self.reverts() {
            *library = library.replacen("pub mod layout;", "pub mod layout;\nmod revert;", 1);
        }
        if converts {
            let place = library
                .find("pub mod layout;")
                .with_context(|| format!("{LIBRARY} has no `pub mod layout;`"))?;
            library.insert_str(place, "mod convert;\n");
        }
        Ok(words)
    }

    fn tests(&self, mut text: String, kept: &str) -> String {
        if let Some(place) = between(&text, "type Old = ", ";") {
            text.replace_range(place, &format!("{}::Rules", kept.replace('-', "_")));
        }
        // The second row is what the scaffold of 0.6.0 has.
        for ways in [
            ["old.upgrade()", "old.fold()", "Ok(old.switch())"],
            ["before().upgrade().unwrap()", "before().fold().unwrap()", "before().switch()"],
        ] {
            text = ways.iter().fold(text, |text, way| text.replace(way, ways[self.convert as usize]));
        }
        text
    }
}

fn between(text: &str, before: &str, after: &str) -> Option<std::ops::Range<usize>> {
    let start = text.find(before)? + before.len();
    Some(start..start + text[start..].find(after)?)
}

/// Reads the Rust files under `folder`, and gives the paths of the others.
pub(crate) fn read_sources(
    project: &Path,
    folder: &str,
    sources: &mut Sources,
) -> std::io::Result<Vec<String>> {
    let mut others = Vec::new();
    for entry in fs::read_dir(project.join(folder))? {
        let path = format!("{folder}/{}", entry?.file_name().to_string_lossy());
        match project.join(&path) {
            inner if inner.is_dir() => others.extend(read_sources(project, &path, sources)?),
            file if path.ends_with(".rs") => _ = sources.insert(path, fs::read_to_string(file)?),
            _ => others.push(path),
        }
    }
    Ok(others)
}

/// A source file without entry points, and with its modules open to the next version.
fn as_library(text: &str) -> String {
    let lines = text.split_inclusive('\n').filter(|line| !line.contains("export_runtime!("));
    lines.flat_map(|line| [if line.starts_with("mod ") { "pub " } else { "" }, line]).collect()
}

fn kept_manifest(mut manifest: DocumentMut, name: &str) -> String {
    manifest.retain(|table, _| !["workspace", "profile", "patch", "dev-dependencies"].contains(&table));
    manifest["package"]["name"] = value(name);
    let dependencies = manifest.get_mut("dependencies").and_then(Item::as_table_like_mut);
    for (_, dependency) in dependencies.into_iter().flat_map(|table| table.iter_mut()) {
        dependency.as_table_like_mut().and_then(|it| it.get_mut("path")).into_iter().for_each(one_level_down);
    }
    manifest.to_string()
}

/// Makes a path fit a file that has moved into a folder.
fn one_level_down(path: &mut Item) {
    *path = value(Path::new("..").join(path.as_str().unwrap_or_default()).to_string_lossy().as_ref());
}

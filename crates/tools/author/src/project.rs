//! A new project: a small ledger of one's own, or a copy of a version of Marrow, ready to be changed.
//!
//! The SDK and any of Marrow's crates that it needs are copied into it, so it builds the same for as long as it is kept.

use anyhow::{Context, ensure};
use clap::ValueEnum;
use include_dir::{Dir, include_dir};
use std::{
    fs,
    path::{Path, PathBuf},
};
use stepwise_inspect::Expectations;
use stepwise_offline::traffic::Typical;
use toml_edit::DocumentMut;

static TEMPLATE: Dir = include_dir!("$CARGO_MANIFEST_DIR/template");
const WORKSPACE: &str = include_str!("../../../../runtimes/Cargo.toml");
const LOCK: &str = include_str!("../../../../runtimes/Cargo.lock");

/// The first so many of [`CRATES`].
const SDK_CRATES: usize = 4;

/// Each needs only those before it.
static CRATES: [(&str, Dir); 11] = [
    ("abi", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/abi")),
    ("schema", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/schema")),
    ("derive", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/derive")),
    ("sdk", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/sdk")),
    ("marrow-common", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/marrow-common")),
    ("marrow-v1", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/marrow-v1")),
    ("marrow-v2", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/marrow-v2")),
    ("marrow-v2-1", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/marrow-v2-1")),
    ("marrow-v3", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/marrow-v3")),
    ("marrow-v4", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/marrow-v4")),
    ("marrow-v4-1", include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/marrow-v4-1")),
];

/// What to make.
#[derive(clap::Args)]
pub struct Project {
    /// A new or empty folder
    pub dir: PathBuf,
    /// The runtime's name [default: the folder's]
    #[arg(long)]
    pub name: Option<String>,
    /// The version of Marrow that the chain runs now, or none for a ledger of your own
    #[arg(long, value_name = "RUNTIME", default_value = "marrow-v1")]
    pub from: Running,
    /// How stored data changes [default: records]
    #[arg(long, value_name = "WHAT")]
    pub convert: Option<Conversion>,
}

/// What to start from.
#[derive(Clone, Copy, ValueEnum)]
#[allow(missing_docs, reason = "each is the runtime of its name")]
pub enum Running {
    None,
    MarrowV1,
    MarrowV2,
    #[value(name = "marrow-v2.1")]
    MarrowV2_1,
    MarrowV3,
    MarrowV4,
    #[value(name = "marrow-v4.1")]
    MarrowV4_1,
}

/// How a project converts stored data.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Conversion {
    /// One record at a time, each under its old key. No payment waits
    Records,
    /// One account at a time, to re-key, split, drop or total its entries
    Accounts,
    /// Only the rules change
    Nothing,
}

impl Project {
    /// Writes the project, and gives its name.
    pub fn create(&self) -> anyhow::Result<String> {
        let name = self.checked_name()?;
        let is_first = matches!(self.from, Running::None);
        ensure!(
            !is_first || self.convert.is_none_or(|it| it == Conversion::Nothing),
            "a ledger's first version has nothing to convert; leave out --convert"
        );
        let failed = || format!("cannot write to {}", self.dir.display());
        fs::create_dir_all(&self.dir).with_context(failed)?;
        stepwise_files::require_empty(&self.dir, &[".git"]).with_context(failed)?;
        write_files(&self.dir, self.files(&name))?;
        Ok(name)
    }

    fn checked_name(&self) -> anyhow::Result<String> {
        let dir = std::path::absolute(&self.dir)?;
        let folder = dir.file_name().unwrap_or_default().to_string_lossy();
        let name = self.name.as_deref().unwrap_or(&folder);
        check_name(name)?;
        let is_taken = LOCK.replace('_', "-").contains(&format!("name = \"{}\"", name.replace('_', "-")));
        ensure!(
            !is_taken,
            "{name:?} is the name of one of Stepwise's own crates or their dependencies; give another --name"
        );
        Ok(name.to_owned())
    }

    fn files(&self, name: &str) -> Vec<(String, String)> {
        let (last_crate, rules, old_layout) = match self.from {
            Running::None => return blank_files(name),
            Running::MarrowV1 => (5, "MarrowV1", 1),
            Running::MarrowV2 => (6, "MarrowV2", 2),
            Running::MarrowV2_1 => (7, "MarrowV2_1", 2),
            Running::MarrowV3 => (8, "MarrowV3", 3),
            Running::MarrowV4 => (9, "MarrowV4", 4),
            Running::MarrowV4_1 => (10, "MarrowV4_1", 4),
        };
        let conversion = self.convert.unwrap_or(Conversion::Records);
        let (from, convert) = (value_name(self.from), value_name(conversion));
        let has_limit = matches!(self.from, Running::MarrowV4_1);
        let words = [
            ("{paid}", if has_limit { "|payer| respect_limit(ledger, payer)" } else { "drop" }.to_owned()),
            ("{name}", name.to_owned()),
            ("{crate}", name.replace('-', "_")),
            ("{from}", from.clone()),
            ("{old rules}", format!("{}::{rules}", CRATES[last_crate].0.replace('-', "_"))),
            ("{old layout}", old_layout.to_string()),
            ("{inherits}", format!("vendor/{}", CRATES[last_crate].0)),
            ("{old header}", "previous::Account".to_owned()),
            ("{old entry}", "previous::Hold".to_owned()),
            ("{header}", "account(old)".to_owned()),
            ("{entry}", "hold(old)".to_owned()),
            ("{setting}", "old".to_owned()),
            ("{header back}", "account(new)".to_owned()),
            ("{entry back}", "hold(new)".to_owned()),
            ("{setting back}", "new".to_owned()),
        ];
        let fill = |file| fill(file, &[from.trim_start_matches("marrow-"), &convert], &words);
        let mut files = vec![
            ("Cargo.toml".to_owned(), fill("Cargo.toml.in") + &workspace()),
            ("Cargo.lock".to_owned(), LOCK.to_owned()),
            (
                "across-accounts.md".to_owned(),
                include_str!("../../../../docs/upgrade/across-accounts.md").to_owned(),
            ),
            (Expectations::FILE.to_owned(), fill("upgrade.toml.in")),
            ("src/lib.rs".to_owned(), fill("lib.rs.in")),
            ("src/layout.rs".to_owned(), self.layout(old_layout)),
            ("tests/upgrade.rs".to_owned(), fill("tests.rs.in")),
        ];
        if conversion != Conversion::Nothing {
            files.push(("src/convert.rs".to_owned(), fill("convert.rs.in")));
        }
        if conversion == Conversion::Records {
            files.push(("src/revert.rs".to_owned(), fill("revert.rs.in")));
        }
        with_common_files(files, last_crate + 1)
    }

    /// The running version's own `layout.rs`, under a new first line, type name and version.
    fn layout(&self, old: u16) -> String {
        let (_, source) = CRATES.iter().find(|(name, _)| *name == format!("marrow-v{old}")).expect("listed");
        let (_, text) = text_of(source, "src/layout.rs").split_once('\n').expect("it has many lines");
        let new = old + u16::from(self.convert != Some(Conversion::Nothing));
        format!(
            "//! What is stored, and its rows. Records are Borsh, so the order of fields matters.\n{text}"
        )
        .replace(&format!("LayoutV{old}"), "Records")
        .replace("    crate::", "    marrow_v3::")
        .replace(
            &format!("/// Layout {old}."),
            "/// The layout. Any change to a stored type needs a higher `VERSION` than the chain's.",
        )
        .replace(&format!("VERSION: u16 = {old};"), &format!("VERSION: u16 = {new};"))
    }
}

/// A ledger that has nothing of Marrow.
fn blank_files(name: &str) -> Vec<(String, String)> {
    let words = [("{name}", name.to_owned()), ("{crate}", name.replace('-', "_"))];
    let mut lock: DocumentMut = LOCK.parse().expect("it is TOML");
    let packages = lock["package"].as_array_of_tables_mut().expect("it lists packages");
    packages.retain(|it| {
        it.contains_key("source") || it["name"].as_str().is_some_and(|it| it.starts_with("stepwise-"))
    });
    let manifest = fill("Cargo.toml.in", &[], &words) + &workspace();
    let manifest = manifest.split_inclusive('\n').filter(|line| !line.starts_with("marrow-")).collect();
    let mut files = vec![("Cargo.toml".to_owned(), manifest), ("Cargo.lock".to_owned(), lock.to_string())];
    for (path, template) in [
        ("src/lib.rs", "lib.rs"),
        ("src/layout.rs", "layout.rs"),
        ("tests/upgrade.rs", "tests.rs"),
        (Expectations::FILE, "upgrade.toml"),
        (Typical::FILE, "traffic.toml"),
    ] {
        files.push((path.to_owned(), fill(&format!("blank/{template}.in"), &[], &words)));
    }
    files.push((
        "own-ledger.md".to_owned(),
        include_str!("../../../../docs/upgrade/own-ledger.md").to_owned(),
    ));
    with_common_files(files, SDK_CRATES)
}

/// Adds what every project has, and the first so many of [`CRATES`].
fn with_common_files(mut files: Vec<(String, String)>, crates: usize) -> Vec<(String, String)> {
    let common = [
        (".gitignore", "/target/\n"),
        ("rustfmt.toml", include_str!("../../../../rustfmt.toml")),
        ("GUIDE.md", include_str!("../../../../docs/upgrade/authoring.md")),
    ];
    files.extend(common.map(|(path, text)| (path.to_owned(), text.to_owned())));
    for (folder, source) in &CRATES[..crates] {
        copy(source, &format!("vendor/{folder}"), &mut files);
    }
    files
}

pub(crate) fn check_name(name: &str) -> anyhow::Result<()> {
    let is_plain = name.starts_with(|first: char| first.is_ascii_lowercase())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_'));
    ensure!(
        is_plain && name.len() <= 32,
        "{name:?} cannot name a runtime: give --name up to 32 small letters, digits, `-` and `_`, starting with a letter"
    );
    Ok(())
}

/// A template's lines for these `choices`, with each word replaced by its value.
pub(crate) fn fill(template: &str, choices: &[&str], words: &[(&str, String)]) -> String {
    let text = select(text_of(&TEMPLATE, template), choices);
    words.iter().fold(text, |text, (word, value)| text.replace(word, value))
}

pub(crate) fn write_files(
    dir: &Path,
    files: impl IntoIterator<Item = (String, impl AsRef<[u8]>)>,
) -> anyhow::Result<()> {
    files.into_iter().try_for_each(|(path, content)| {
        let path = dir.join(path);
        let folder = fs::create_dir_all(path.parent().expect("it is in the folder"));
        folder
            .and_then(|()| fs::write(&path, content))
            .with_context(|| format!("cannot write {}", path.display()))
    })
}

/// The workspace of Stepwise's own runtimes, so that a project has the same compiler and profile.
fn workspace() -> String {
    let start = WORKSPACE.find("[workspace.package]").expect("it has this table");
    WORKSPACE[start..].replace("path = \"", "path = \"vendor/")
}

fn copy(source: &Dir, folder: &str, files: &mut Vec<(String, String)>) {
    for file in source.files() {
        let path = file.path().to_string_lossy();
        files.push((format!("{folder}/{path}"), text_of(source, &path).to_owned()));
    }
    source.dirs().filter(|dir| dir.path().starts_with("src")).for_each(|dir| copy(dir, folder, files));
}

fn text_of<'a>(dir: &'a Dir, path: &str) -> &'a str {
    dir.get_file(path).and_then(|file| file.contents_utf8()).expect("the file is embedded text")
}

pub(crate) fn value_name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("none is skipped").get_name().to_owned()
}

/// Keeps the lines between `#if A B` and `#end` only if A or B is among `choices`.
fn select(template: &str, choices: &[&str]) -> String {
    let (mut text, mut is_kept) = (String::new(), true);
    for line in template.lines() {
        match line.strip_prefix("#if ") {
            Some(tags) => is_kept = tags.split(' ').any(|tag| choices.contains(&tag)),
            None if line == "#end" => is_kept = true,
            None if is_kept => text.extend([line, "\n"]),
            None => {}
        }
    }
    text
}

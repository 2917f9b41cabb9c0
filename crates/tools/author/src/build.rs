//! Builds a module whose bytes depend only on the source and the pinned compiler.

use crate::next::{Sources, read_sources};
use crate::{Refused, Report, errors, explain};
use anyhow::{Context, anyhow, bail, ensure};
use cargo_metadata::{DependencyKind, Metadata, MetadataCommand, Package};
use std::{
    env, fs,
    io::Read,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};
use stepwise_inspect::{Description, Expectations, Schema};
use stepwise_offline::traffic::Typical;
use stepwise_vm::Runtime;

const TARGET: &str = "wasm32-unknown-unknown";

/// The stack comes first in memory, so overflowing it traps. Memory is fixed at 2 MiB.
const LINKER_FLAGS: [&str; 4] =
    ["--stack-first", "-zstack-size=131072", "--initial-memory=2097152", "--max-memory=2097152"];

/// The options of a build that names its source lines.
const WITH_LINES: &[&str] = &["-Cdebuginfo=line-tables-only", "-Cstrip=none", "-Awarnings"];

/// The options of a build whose entry points all give the schema.
const DESCRIBING: &[&str] = &["--cfg=stepwise_describe", "-Copt-level=1", "-Awarnings"];

/// What to build.
#[derive(clap::Args)]
pub struct Build {
    /// The project's folder
    #[arg(default_value = ".")]
    pub dir: PathBuf,
    /// The package, in a workspace of several runtimes
    #[arg(long, value_name = "NAME")]
    pub package: Option<String>,
    /// Cargo features to enable
    #[arg(long, value_name = "LIST")]
    pub features: Option<String>,
    /// What the module is meant to do [default: upgrade.toml in the package]
    #[arg(long, value_name = "FILE")]
    pub expectations: Option<PathBuf>,
    /// Where to write the module [default: dist/NAME.wasm in the project]
    #[arg(long, value_name = "FILE")]
    pub out: Option<PathBuf>,
}

impl Build {
    /// Builds the module and writes it. If a chain would refuse it, the error is [`Refused`].
    pub fn run(&self) -> anyhow::Result<Report> {
        if let Some(file) = self.out.as_deref().filter(|file| file.exists()) {
            let mut start = Vec::new();
            let read = fs::File::open(file).and_then(|file| file.take(4).read_to_end(&mut start));
            read.with_context(|| format!("cannot read {}", file.display()))?;
            ensure!(
                b"\0asm".starts_with(&start),
                "{} is not a module, so it is not overwritten",
                file.display()
            );
        }
        let mut report = Report::of(self.module()?, Path::new(""))?;
        let usual = self.dir.join(format!("dist/{}.wasm", report.name.replace('/', "-")));
        report.file = self.out.clone().unwrap_or(usual);
        let folder = report.file.parent().unwrap_or(Path::new(""));
        let written = fs::create_dir_all(folder).and_then(|()| fs::write(&report.file, &report.code));
        written.with_context(|| format!("cannot write {}", report.file.display()))?;
        Ok(report)
    }

    fn module(&self) -> anyhow::Result<Vec<u8>> {
        let manifest = self.dir.join("Cargo.toml");
        ensure!(
            manifest.exists(),
            "{} does not exist; `stepwise runtime new` makes a project",
            manifest.display()
        );
        check_outside_settings(&self.dir)?;
        let metadata = MetadataCommand::new().cargo_path("cargo").current_dir(&self.dir).exec();
        let metadata =
            metadata.context("cannot read the project with cargo, which comes from https://rustup.rs")?;
        let toolchain = Toolchain::pinned(&metadata)?;
        let flags = flags(&metadata, &toolchain)?;
        forget_other_projects(&metadata, &toolchain)?;
        let compile = |options| self.compile(&metadata, &toolchain, &flags, options);
        let mut code = compile(&[])?;
        if let Err(reason) = explain::check(&code) {
            eprintln!("A chain would refuse the module. Building it again to find the source lines.");
            bail!(Refused(explain::float_lines(&compile(WITH_LINES)?).unwrap_or(reason)));
        }
        // The SDK of 0.6.0 or earlier derives no schema.
        if metadata.packages.iter().any(|package| package.name == "stepwise-derive") {
            let package = self.package(&metadata)?;
            let file = self
                .expectations
                .clone()
                .unwrap_or(package.manifest_path.with_file_name(Expectations::FILE).into());
            let expectations = Expectations::read(&file).map_err(|why| anyhow!(why))?;
            let mut schema = schema_from(&compile(DESCRIBING)?).context("cannot derive the schema")?;
            schema.errors = errors::find(&sources_of(package, &metadata)?, &code);
            let description =
                Description::new(schema, expectations).map_err(|why| anyhow!("{}: {why}", file.display()))?;
            stepwise_inspect::embed(&mut code, &description);
            let file = package.manifest_path.with_file_name(Typical::FILE);
            if file.exists() {
                let text = fs::read_to_string(&file).with_context(|| format!("cannot read {file}"))?;
                Typical::parse(&text, &description.schema)
                    .map_err(|why| anyhow!("{file}: {why}"))?
                    .embed(&mut code);
            }
        }
        Ok(code)
    }

    fn package<'a>(&self, metadata: &'a Metadata) -> anyhow::Result<&'a Package> {
        let Some(name) = &self.package else {
            return metadata.root_package().context("this is a workspace; choose a runtime with --package");
        };
        let found = metadata.workspace_packages().into_iter().find(|package| package.name == name);
        found.with_context(|| format!("the workspace has no package {name:?}"))
    }

    fn compile(
        &self,
        metadata: &Metadata,
        toolchain: &Toolchain,
        flags: &str,
        options: &[&str],
    ) -> anyhow::Result<Vec<u8>> {
        let package = self.package(metadata)?;
        let mut cargo = rust_command("cargo", &toolchain.version);
        cargo.args(["rustc", "--quiet", "--release", "--crate-type", "cdylib", "--target", TARGET]);
        cargo.args([
            "--lib",
            "--package",
            &package.name,
            "--features",
            self.features.as_deref().unwrap_or(""),
        ]);
        cargo.current_dir(&self.dir).env("CARGO_ENCODED_RUSTFLAGS", flags).stdout(Stdio::null());
        cargo.arg("--").args(options);
        ensure!(
            cargo.status().context("cannot run cargo")?.success(),
            "the project does not compile for WebAssembly. If `std` or `panic_impl` is named above, \
             the crate or a dependency lacks `#![no_std]`: try `default-features = false`"
        );
        let library = package.targets.iter().find(|target| target.is_lib() || target.is_cdylib());
        let name = &library.context("the package has no library")?.name;
        let path = metadata.target_directory.join(format!("{TARGET}/release/{name}.wasm"));
        fs::read(&path).with_context(|| format!("cannot read {path}"))
    }
}

/// Asks a describing build for the schema.
fn schema_from(describing: &[u8]) -> anyhow::Result<Schema> {
    let json = Runtime::compile(describing)?.instance()?.export("", None, &[])?.result;
    Ok(serde_json::from_str(&json.context("no stored type may contain itself")?)?)
}

/// The source of the package and of the project's crates that it uses, but for the SDK's.
fn sources_of(package: &Package, metadata: &Metadata) -> anyhow::Result<Vec<String>> {
    let (mut packages, mut texts, mut next) = (vec![package], Vec::new(), 0);
    while let Some(&package) = packages.get(next) {
        let (folder, mut sources) = (package.manifest_path.with_file_name(""), Sources::new());
        read_sources(folder.as_std_path(), "src", &mut sources)
            .with_context(|| format!("cannot read {folder}src"))?;
        texts.extend(sources.into_values());
        let is_used = |other: &Package| {
            package
                .dependencies
                .iter()
                .any(|it| it.kind == DependencyKind::Normal && it.path.is_some() && it.name == *other.name)
        };
        for other in metadata.packages.iter().filter(|other| is_used(other) && other.name != "stepwise-sdk") {
            packages.extend((!packages.contains(&other)).then_some(other));
        }
        next += 1;
    }
    Ok(texts)
}

/// The compiler that a project pins, known to be installed with its Wasm target.
struct Toolchain {
    version: String,
    commit: String,
    sysroot: String,
}

impl Toolchain {
    fn pinned(metadata: &Metadata) -> anyhow::Result<Self> {
        let Some(version) = metadata.workspace_metadata["stepwise"]["rust"].as_str() else {
            bail!(
                "Cargo.toml must pin a compiler, as in `[workspace.metadata.stepwise]` with `rust = \"1.96.0\"`"
            )
        };
        let ask = |question: &str| {
            let answer = rust_command("rustc", version).arg(question).output().ok();
            answer.map(|answer| String::from_utf8_lossy(&answer.stdout).trim().to_owned()).unwrap_or_default()
        };
        let (about, sysroot) = (ask("-vV"), ask("--print=sysroot"));
        let field = |name| about.lines().find_map(|line| line.strip_prefix(name));
        let lack = match field("release: ") {
            None => format!("Rust {version} is not installed"),
            Some(found) if found != version => format!("`rustc` is {found}, and the project pins {version}"),
            Some(_) if !Path::new(&sysroot).join("lib/rustlib").join(TARGET).exists() => {
                format!("Rust {version} lacks the target {TARGET}")
            }
            Some(_) => {
                let commit = field("commit-hash: ").unwrap_or_default().to_owned();
                return Ok(Self { version: version.to_owned(), commit, sysroot });
            }
        };
        bail!(
            "{lack}. Install the compiler and its Wasm target with one of:\n  \
             rustup toolchain install {version} --target {TARGET}\n  \
             micromamba create -y -p ~/rust-{version} -c conda-forge rust={version} rust-std-{TARGET}={version} \
             && export PATH=~/rust-{version}/bin:$PATH"
        )
    }
}

/// Cargo's settings above a project, or in its own home, override the project's profile.
fn check_outside_settings(project: &Path) -> anyhow::Result<()> {
    let project = project.canonicalize()?;
    let above = project.ancestors().skip(1).map(|dir| dir.join(".cargo"));
    let home = env::var_os("CARGO_HOME").map(PathBuf::from).or(env::home_dir().map(|dir| dir.join(".cargo")));
    for path in above.chain(home).flat_map(|dir| ["config.toml", "config"].map(|name| dir.join(name))) {
        let Ok(text) = fs::read_to_string(&path) else { continue };
        let settings: toml::Table =
            text.parse().with_context(|| format!("cannot read {}", path.display()))?;
        for (table, key) in [("profile", "release"), ("build", "rustc")] {
            ensure!(
                settings.get(table).and_then(|table| table.get(key)).is_none(),
                "{} sets {table}.{key}, so the hash would differ on other machines. Remove that, or build where it does not apply",
                path.display()
            );
        }
    }
    Ok(())
}

/// In a build folder that projects share, Cargo can take another project's crate for this one's.
fn forget_other_projects(metadata: &Metadata, toolchain: &Toolchain) -> anyhow::Result<()> {
    if metadata.target_directory.starts_with(&metadata.workspace_root) {
        return Ok(());
    }
    let mut cargo = rust_command("cargo", &toolchain.version);
    cargo.args(["clean", "--quiet", "--release", "--workspace", "--target", TARGET, "--target-dir"]);
    let status = cargo.arg(&metadata.target_directory).current_dir(&metadata.workspace_root).status();
    ensure!(status.context("cannot run cargo")?.success(), "cannot clean {}", metadata.target_directory);
    Ok(())
}

/// A command of the pinned toolchain, without the variables that would change its output.
fn rust_command(program: &str, version: &str) -> Command {
    let mut command = Command::new(program);
    for (name, _) in env::vars_os() {
        let name = name.to_string_lossy();
        if name.starts_with("CARGO_PROFILE_") || ["RUSTC", "RUSTC_WRAPPER"].contains(&&*name) {
            command.env_remove(&*name);
        }
    }
    command.envs([("RUSTUP_TOOLCHAIN", version), ("RUSTUP_AUTO_INSTALL", "0"), ("CARGO_INCREMENTAL", "0")]);
    command
}

/// Panic messages name source files, so every path that differs between machines is remapped.
fn flags(metadata: &Metadata, Toolchain { sysroot, commit, .. }: &Toolchain) -> anyhow::Result<String> {
    let root = &metadata.workspace_root;
    let mut paths = vec![format!("{root}=."), format!("{sysroot}/lib/rustlib/src/rust=/rustc/{commit}")];
    for Package { name, version, source, manifest_path, .. } in &metadata.packages {
        let folder = manifest_path.parent().expect("a manifest is in a folder");
        match source {
            Some(_) => paths.push(format!("{folder}=deps/{name}-{version}")),
            // Cargo would mix the absolute path into the crate's symbols, which orders the module.
            None => ensure!(
                folder.starts_with(root),
                "the dependency {name} is outside the project, so the hash would depend on its path; copy {folder} into {root}"
            ),
        }
    }
    let remaps = paths.iter().map(|paths| format!("--remap-path-prefix={paths}"));
    Ok(remaps.chain(LINKER_FLAGS.map(|flag| format!("-Clink-arg={flag}"))).collect::<Vec<_>>().join("\x1f"))
}

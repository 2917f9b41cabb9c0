//! Where a module's description is kept. No node reads it, so it changes no result and no gas.

use crate::Description;
use include_dir::{Dir, include_dir};
use stepwise_abi::SCHEMA_SECTION;
use stepwise_types::Hash;
use wasm_encoder::{CustomSection, Section};
use wasmparser::{Parser, Payload};

/// The descriptions of the shipped modules that are older than the section.
static RELEASED: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/released/schemas");

/// Each line has a module's hash, its name and the file that describes it.
const INDEX: &str = include_str!("../../../../runtimes/released/schemas/index.txt");

/// The description that a module carries, or that is known for its hash.
pub fn describe(code: &[u8]) -> Result<Option<Description>, String> {
    let mut sections = Parser::new(0).parse_all(code).filter_map(|payload| match payload {
        Ok(Payload::CustomSection(section)) if section.name() == SCHEMA_SECTION => Some(section.data()),
        _ => None,
    });
    let Some(section) = sections.next() else { return released(code).transpose() };
    let description = Description::from_json(section)?;
    let manifest = stepwise_vm::check(code).map_err(|refusal| refusal.to_string())?;
    if sections.next().is_some()
        || (&manifest.name, manifest.layout) != (&description.schema.name, description.schema.layout)
    {
        return Err("the module carries the schema of another module".to_owned());
    }
    Ok(Some(description))
}

/// Appends a description to a module.
pub fn embed(code: &mut Vec<u8>, description: &Description) {
    let data = serde_json::to_vec(description).expect("a description is JSON").into();
    CustomSection { name: SCHEMA_SECTION.into(), data }.append_to(code);
}

fn released(code: &[u8]) -> Option<Result<Description, String>> {
    let hash = Hash::of(code).to_string();
    let (name, file) = INDEX.lines().find_map(|line| line.strip_prefix(&hash)?.trim().split_once(' '))?;
    let named = |mut description: Description| {
        description.schema.name = name.to_owned();
        description
    };
    Some(Description::from_json(RELEASED.get_file(file)?.contents()).map(named))
}

//! Where a module's description is kept. No block reads it, so it changes no result and no gas.

use crate::Description;
use include_dir::{Dir, include_dir};
use stepwise_abi::SCHEMA_SECTION;
use stepwise_types::Hash;
use wasm_encoder::{CustomSection, Section};
use wasmparser::{Parser, Payload};

/// The descriptions of the shipped modules that are older than the section.
static RELEASED: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../../runtimes/released/schemas");

/// Each line has a module's hash and the file that describes it.
const INDEX: &str = include_str!("../../../../runtimes/released/schemas/index.txt");

/// The description that a module carries, or that is known for its hash.
pub fn describe(code: &[u8]) -> Result<Option<Description>, String> {
    let mut sections = sections(code, SCHEMA_SECTION);
    let Some(section) = sections.next().or_else(|| released(code)) else { return Ok(None) };
    if sections.next().is_some() {
        return Err("the module has two schemas".to_owned());
    }
    let mut description = Description::from_json(section)?;
    // A chain goes by the manifest, so the checks do too.
    let manifest = stepwise_vm::check(code).map_err(|refusal| refusal.to_string())?;
    (description.schema.name, description.schema.layout) = (manifest.name, manifest.layout);
    Ok(Some(description))
}

/// Appends a description to a module.
pub fn embed(code: &mut Vec<u8>, description: &Description) {
    append_section(code, SCHEMA_SECTION, &serde_json::to_vec(description).expect("a description is JSON"));
}

/// The contents of a module's custom sections with this name.
pub fn sections<'a>(code: &'a [u8], name: &str) -> impl Iterator<Item = &'a [u8]> {
    Parser::new(0).parse_all(code).filter_map(move |payload| match payload {
        Ok(Payload::CustomSection(section)) if section.name() == name => Some(section.data()),
        _ => None,
    })
}

/// Appends a custom section to a module.
pub fn append_section(code: &mut Vec<u8>, name: &str, data: &[u8]) {
    CustomSection { name: name.into(), data: data.into() }.append_to(code);
}

fn released(code: &[u8]) -> Option<&'static [u8]> {
    let hash = Hash::of(code).to_string();
    let file = INDEX.lines().find_map(|line| line.strip_prefix(&hash))?;
    Some(RELEASED.get_file(file.trim())?.contents())
}

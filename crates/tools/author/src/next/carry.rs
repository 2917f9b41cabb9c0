//! Writes a conversion that carries every field of a project's records over to a copy of their types, and its inverse.

use super::{LAYOUT, Sources};
use anyhow::Context;
use heck::ToSnakeCase;
use std::collections::BTreeMap;
use syn::{Fields, GenericArgument, ImplItem, Item, PathArguments, Type, Visibility};

/// A struct with more than this on one line gets a line for each field.
const LINE_BYTES: usize = 100;

const SAME_BYTES: &str = "/// Carries over a type whose fields are not all public, by its stored bytes.
fn same_bytes<New: borsh::BorshDeserialize>(old: impl borsh::BorshSerialize) -> New {
    borsh::to_vec(&old).and_then(|bytes| borsh::from_slice(&bytes)).expect(\"the type is stored as it was\")
}
";

/// The words that `convert.rs.in` and `revert.rs.in` need.
pub(super) fn words(sources: &Sources) -> anyhow::Result<Vec<(&'static str, String)>> {
    let (mut types, mut records) = (BTreeMap::new(), BTreeMap::new());
    for (path, text) in
        sources.iter().filter(|(path, _)| ![super::CONVERT, super::REVERT].contains(&path.as_str()))
    {
        let parts =
            path.trim_end_matches(".rs").split('/').filter(|part| !["src", "lib", "mod"].contains(part));
        let module = String::from_iter(parts.flat_map(|part| [part, "::"]));
        for item in syn::parse_file(text).with_context(|| format!("cannot read {path}"))?.items {
            match &item {
                Item::Struct(syn::ItemStruct { ident, .. }) | Item::Enum(syn::ItemEnum { ident, .. }) => {
                    types.insert(ident.to_string(), (format!("{module}{ident}"), item.clone()));
                }
                Item::Impl(block) if path == LAYOUT => {
                    records.extend(block.items.iter().filter_map(|item| match item {
                        ImplItem::Type(named) => Some((named.ident.to_string(), named.ty.clone())),
                        _ => None,
                    }))
                }
                _ => {}
            }
        }
    }
    let mut words = vec![
        ("{old header}", "<Previous as Layout>::Header".to_owned()),
        ("{old entry}", "<Previous as Layout>::Entry".to_owned()),
    ];
    for (is_inverse, [header, entry, setting, functions]) in [
        (false, ["{header}", "{entry}", "{setting}", "{functions}"]),
        (true, ["{header back}", "{entry back}", "{setting back}", "{functions back}"]),
    ] {
        let mut writer = Writer { types: &types, functions: BTreeMap::new(), is_inverse };
        for (word, record) in [(header, "Header"), (entry, "Entry"), (setting, "Setting")] {
            let stored = records.get(record).with_context(|| format!("{LAYOUT} has no `type {record}`"))?;
            words.push((word, writer.carry(stored, writer.input())));
        }
        words.push((
            functions,
            Vec::from_iter(writer.functions.into_values()).join("\n").trim_end().to_owned(),
        ));
    }
    Ok(words)
}

struct Writer<'a> {
    /// The project's own types by name, with their paths in the crate. Any other is the same in both versions.
    types: &'a BTreeMap<String, (String, Item)>,
    functions: BTreeMap<String, String>,
    is_inverse: bool,
}

impl Writer<'_> {
    /// What the written functions call their argument.
    fn input(&self) -> &'static str {
        if self.is_inverse { "new" } else { "old" }
    }

    /// An expression for the new value, from that for the old one.
    fn carry(&mut self, stored: &Type, old: &str) -> String {
        self.converted(stored, old).unwrap_or_else(|| old.to_owned())
    }

    /// The same, or `None` if the old value serves as it is.
    fn converted(&mut self, stored: &Type, old: &str) -> Option<String> {
        let path = match stored {
            Type::Array(array) => return Some(format!("{old}.map({})", self.closure(&[&array.elem])?)),
            Type::Tuple(tuple) => return self.tuple(&Vec::from_iter(&tuple.elems), old),
            Type::Path(named) => &named.path,
            _ => return None,
        };
        let (last, names) = (path.segments.last()?, path.segments.iter().map(|it| it.ident.to_string()));
        let written =
            Vec::from_iter(names.filter(|name| !["crate", "self", "super"].contains(&name.as_str())))
                .join("::");
        if let Some((path, item)) =
            self.types.get(&last.ident.to_string()).filter(|it| it.0.ends_with(&written))
        {
            return Some(format!("{}({old})", self.function(path, item)));
        }
        let PathArguments::AngleBracketed(arguments) = &last.arguments else { return None };
        let inner = Vec::from_iter(arguments.args.iter().filter_map(|argument| match argument {
            GenericArgument::Type(inner) => Some(inner),
            _ => None,
        }));
        Some(match last.ident.to_string().as_str() {
            "Box" => {
                format!("alloc::boxed::Box::new({})", self.converted(inner.first()?, &format!("(*{old})"))?)
            }
            "Option" => format!("{old}.map({})", self.closure(&inner)?),
            _ => format!("{old}.into_iter().map({}).collect()", self.closure(&inner)?),
        })
    }

    /// What converts one element of a collection. That of a map is a pair.
    fn closure(&mut self, parts: &[&Type]) -> Option<String> {
        let input = self.input();
        let body = if let [only] = parts { self.converted(only, input) } else { self.tuple(parts, input) }?;
        let function =
            body.strip_suffix(&format!("({input})")).filter(|name| self.functions.contains_key(*name));
        Some(function.map_or_else(|| format!("|{input}| {body}"), str::to_owned))
    }

    fn tuple(&mut self, parts: &[&Type], old: &str) -> Option<String> {
        parts.iter().find_map(|part| self.converted(part, old))?;
        let carried =
            parts.iter().enumerate().map(|(index, part)| self.carry(part, &format!("{old}.{index}")));
        Some(format!("({})", Vec::from_iter(carried).join(", ")))
    }

    /// Writes the function for one of the project's types, and gives its name.
    fn function(&mut self, path: &str, item: &Item) -> String {
        let new = if path.starts_with("layout::") { path.to_owned() } else { format!("crate::{path}") };
        let (input, old) = (self.input(), format!("previous::{path}"));
        let (from, to) = if self.is_inverse { (new, old) } else { (old, new) };
        let is_public = |visibility: &Visibility| matches!(visibility, Visibility::Public(_));
        let body = match item {
            Item::Struct(it)
                if is_public(&it.vis)
                    && it.generics.params.is_empty()
                    && it.fields.iter().all(|it| is_public(&it.vis)) =>
            {
                self.literal(&to, &it.fields, |name| format!("{input}.{name}"))
            }
            Item::Enum(it) if is_public(&it.vis) && it.generics.params.is_empty() => {
                let arms = it.variants.iter().map(|syn::Variant { ident, fields, .. }| {
                    let bound = |name: &str| format!("{input}_{}", name.trim_start_matches("r#"));
                    let pattern = literal(&format!("{from}::{ident}"), fields, |name, _| bound(name));
                    format!(
                        "        {pattern} => {},\n",
                        self.literal(&format!("{to}::{ident}"), fields, bound)
                    )
                });
                format!("match {input} {{\n{}    }}", String::from_iter(arms))
            }
            _ => {
                self.functions.insert("same_bytes".to_owned(), SAME_BYTES.to_owned());
                return "same_bytes".to_owned();
            }
        };
        let mut name = path.rsplit("::").next().unwrap_or(path).to_snake_case();
        if syn::parse_str::<syn::Ident>(&name).is_err() || ["old", "key", "new"].contains(&name.as_str()) {
            name.insert_str(0, "carry_");
        }
        self.functions
            .insert(name.clone(), format!("fn {name}({input}: {from}) -> {to} {{\n    {body}\n}}\n"));
        name
    }

    fn literal(&mut self, name: &str, fields: &Fields, old: impl Fn(&str) -> String) -> String {
        literal(name, fields, |field, stored| self.carry(stored, &old(field)))
    }
}

/// A struct or a variant, as a value or a pattern.
fn literal(name: &str, fields: &Fields, mut value: impl FnMut(&str, &Type) -> String) -> String {
    let parts = Vec::from_iter(fields.iter().enumerate().map(|(index, field)| match &field.ident {
        Some(name) => format!("{name}: {}", value(&name.to_string(), &field.ty)),
        None => value(&index.to_string(), &field.ty),
    }));
    match (fields, parts.join(", ")) {
        (Fields::Unit, _) => name.to_owned(),
        (Fields::Unnamed(_), line) => format!("{name}({line})"),
        (Fields::Named(_), line) if name.len() + line.len() <= LINE_BYTES => format!("{name} {{ {line} }}"),
        (Fields::Named(_), _) => format!("{name} {{\n        {},\n    }}", parts.join(",\n        ")),
    }
}
